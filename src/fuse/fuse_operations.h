#pragma once

// The libfuse callback table. Its user data is a FuseDispatcher.

#include "fuse/transport/fuse_dispatcher.h"
#include "fuse/transport/fuse_request.h"

namespace hivefs {

inline constexpr std::string_view kCapabilityName = "security.capability";
// A kernel with SELinux does not pass this attribute to FUSE. After one EOPNOTSUPP, `ls -l` stops
// asking for it.
inline constexpr std::string_view kSelinuxLabelName = "security.selinux";

void AddNameOperations(fuse_lowlevel_ops& operations);
void AddAttributeOperations(fuse_lowlevel_ops& operations);
void AddFileOperations(fuse_lowlevel_ops& operations);

// For these two, a `capacity` of 0 asks for the size.
Status ReplyXattrBytes(KernelRequest& request, const std::string& bytes, size_t capacity);
Status ReplyXattrNames(KernelRequest& request, const std::vector<std::string>& names,
                       size_t capacity);

Task<Status> HandleLiveLookup(FuseRequest& request, std::string name);
void ReplySpace(KernelRequest& request, const FilesystemSpace& space);

// Returns the result of an LSEEK in a file of `size` bytes. `seek` finds the exact boundaries.
using SeekFunction = std::function<Task<Result<uint64_t>>(uint64_t offset, int whence)>;
Task<Result<uint64_t>> SeekToBlock(SeekFunction seek, uint64_t offset, int whence, uint64_t size);

// Runs and answers a COPY_FILE_RANGE whose destination is the live file `node`.
Task<Status> CopyRangeToNode(FuseRequest& request, KernelNodeId node, CopyRange copy);

// Adds `node` to the request's PermissionCheck. It precedes each wait of the handler, so the host
// knows the permissions that the kernel has just checked.
Task<Status> RecordCheckedNode(FuseRequest& request, KernelNodeId node);

// Runs `change` of the entries of the request's node.
Task<Status> ChangeNodeEntries(FuseRequest& request, Task<Status> change);

// Only for a mount of the live filesystem.
inline FuseContext& GetLiveContext(FuseDispatcher& dispatcher) {
  return static_cast<FuseContext&>(dispatcher.context());
}

// The libfuse callback for the coroutine `Handler(FuseRequest&, parameters...)`. The arguments are
// valid only during the callback, so the handler's parameters are owning types that they convert
// to.
template <auto Handler, typename... Arguments>
void DispatchRequest(fuse_req_t raw_request, fuse_ino_t node, Arguments... arguments) {
  FuseDispatcher& dispatcher = FuseDispatcher::FromRequest(raw_request);
  FuseContext& context = GetLiveContext(dispatcher);
  auto request = dispatcher.CreateRequest<FuseRequest>(context, raw_request, KernelNodeId{node});
  FileHandleId handle;  // The first one, which belongs to `node`.
  [[maybe_unused]] const auto use_handle = [&]<typename Argument>(const Argument& argument) {
    if constexpr (std::is_same_v<Argument, fuse_file_info*>) {
      if (argument == nullptr) return;
      request->UseHandle(FileHandleId{argument->fh});
      if (!handle) handle.value = argument->fh;
    }
  };
  (use_handle(arguments), ...);
  context.files.RecordRequest(request->GetCall(handle), request->extras().opcode);
  Task<Status> handler = Handler(*request, std::move(arguments)...);
  dispatcher.StartHandler(std::move(request), std::move(handler));
}

template <auto Handler, typename... Parameters>
constexpr auto WrapEntryChange(Task<Status> (* /*handler*/)(FuseRequest&, Parameters...)) {
  return +[](FuseRequest& request, Parameters... parameters) {
    return ChangeNodeEntries(request, Handler(request, std::move(parameters)...));
  };
}
// `Handler`, for a request that changes the entries of its node.
template <auto Handler>
constexpr auto kEntryChange = WrapEntryChange<Handler>(Handler);

// A copy of the fuse_file_info of a request, which may have none.
struct FuseFile {
  FuseFile(const fuse_file_info* source) : info(source != nullptr ? *source : fuse_file_info{}) {}
  FileHandleId GetHandle() const { return FileHandleId{info.fh}; }

  fuse_file_info info;
};

}  // namespace hivefs
