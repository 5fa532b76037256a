#include "node/authority_record.h"

#include <spdlog/spdlog.h>

#include "async/wait.h"
#include "io/credentials.h"
#include "node/node_files.h"
#include "node/whole_file.h"
#include "protocol/control.h"

namespace hivefs {
namespace {

constexpr Duration kAuthorityRetryInterval = 1s;

std::string GetAuthorityFileName(const NodeOptions& options) {
  return fmt::format("/{:016x}-{}.authority", options.seed_map.pool.value, options.id);
}

}  // namespace

Task<Status> CheckRecordedAuthority(Disk& disk, const NodeOptions& options, std::string digest) {
  const std::string path = options.state_directory + GetAuthorityFileName(options);
  const auto content = co_await ReadWholeFile(disk, path);
  if (!content.ok() || !*content) co_return Status();
  const Result<std::string> recorded = DecodeAuthorityFile((*content)->view());
  if (!recorded.ok() || *recorded == digest) co_return Status();
  co_return MakeError(ErrorCode::kPermissionDenied,
                      "it belongs to another pool than this node; install the node's own "
                      "credential, or remove {} if this is that one",
                      path);
}

Task<> RecordAuthority(Disk& disk, const NodeOptions& options, ShardRouter& router,
                       std::string credential_path, std::string digest) {
  while (!(co_await router.Call(kControlShard, GetControlStatusRequest{})).ok()) {
    co_await SleepFor(kAuthorityRetryInterval);
  }
  // The answer may be due to a credential that has replaced the first one.
  const Result<CredentialInfo> current = InspectCredentialFile(credential_path);
  if (!current.ok() || current->authority_digest != digest) co_return;
  const Status status = co_await ReplaceWholeFile(
      disk, options.state_directory, GetAuthorityFileName(options), EncodeAuthorityFile(digest));
  if (!status.ok()) spdlog::warn("the pool's authority is not recorded: {}", status.message());
}

}  // namespace hivefs
