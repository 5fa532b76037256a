#include "base/status.h"

#include <cerrno>
#include <system_error>

namespace hivefs {

Status Status::FromErrno(int error_number, std::string_view context) {
  const Status status(ErrorCode::kErrno, std::generic_category().message(error_number),
                      error_number);
  return context.empty() ? status : status.WithContext(context);
}

int Status::ToErrno() const {
  switch (code_) {
    case ErrorCode::kOk:
      return 0;
    case ErrorCode::kErrno:
      return static_cast<int>(detail_);
    case ErrorCode::kPermissionDenied:
      return EACCES;
    case ErrorCode::kNoSpace:
      return ENOSPC;
    case ErrorCode::kBusy:
      return EBUSY;
    default:
      return EIO;
  }
}

Status Status::WithContext(std::string_view context) const {
  return ok() ? *this : Status(code_, fmt::format("{}: {}", context, message_), detail_);
}

}  // namespace hivefs
