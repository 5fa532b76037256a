#include <fcntl.h>

#include <cerrno>
#include <set>

#include "client/filesystem.h"
#include "client/host_components.h"
#include "client/operations/names/link.h"
#include "client/operations/names/rename.h"

namespace hivefs {
namespace {

constexpr uint64_t kDotCookie = 1;
constexpr uint64_t kDotDotCookie = 2;
constexpr int kMaxCreateAttemptCount = 16;

// Opens the new file if `open_flags` is set.
Task<Result<CreateReply>> CreateInode(HostComponents& host, Caller caller,
                                      CreateOperation operation, std::optional<int> open_flags) {
  const HostInodePointer parent =
      HIVEFS_CO_TRY(co_await host.reader.GetKnownDirectory(operation.parent));
  operation.uid = caller.uid;
  operation.gid = caller.gid;
  operation.time = host.context.GetWallTime();
  if (caller.permission_check) {
    caller.permission_check->creates_set_group_id_file = (operation.mode & S_ISGID) != 0;
  }
  const HostInodePointer inode = HIVEFS_CO_TRY(
      co_await host.creator.CreateInode(operation, std::move(caller), open_flags.has_value()));
  CreateReply reply{host.reader.MakeEntryReply(*parent, operation.name, inode.get())};
  if (open_flags) reply.file = host.handles.OpenNewFile(inode, *open_flags);
  co_return reply;
}

Task<Result<EntryReply>> CreateUnopenedInode(HostComponents& host, Caller caller,
                                             CreateOperation operation) {
  const CreateReply reply = HIVEFS_CO_TRY(
      co_await CreateInode(host, std::move(caller), std::move(operation), std::nullopt));
  co_return reply.entry;
}

// The kernel checks no permission and removes no privilege on a file that a create returns. For
// the file's owner, the owner bits decide the access, whatever the groups and the ACL.
bool MayOpenUnchecked(const Caller& caller, const Inode& inode, int flags) {
  uint32_t required_bits = (flags & O_ACCMODE) == O_WRONLY ? 0 : S_IRUSR;
  if ((flags & (O_ACCMODE | O_TRUNC)) != O_RDONLY) required_bits |= S_IWUSR;
  return inode.IsRegularFile() && inode.attributes.uid == caller.uid &&
         (inode.attributes.mode & (required_bits | S_ISUID | S_ISGID)) == required_bits &&
         !inode.xattrs.contains("security.capability");
}

}  // namespace

Task<Result<EntryReply>> Filesystem::Lookup(InodeId parent, std::string name) {
  MetadataReader& reader = BeginOperation().reader;
  const HostInodePointer directory = HIVEFS_CO_TRY(co_await reader.GetKnownDirectory(parent));
  const HostInodePointer target = HIVEFS_CO_TRY(co_await reader.Lookup(directory, name));
  co_return reader.MakeEntryReply(*directory, name, target.get());
}

Task<Result<EntryReply>> Filesystem::MakeNode(Caller caller, InodeId parent, std::string name,
                                              uint32_t mode, uint64_t device) {
  return CreateUnopenedInode(
      BeginOperation(), std::move(caller),
      {.parent = parent, .name = std::move(name), .mode = mode, .device = device});
}

Task<Result<EntryReply>> Filesystem::MakeSymlink(Caller caller, InodeId parent, std::string name,
                                                 std::string target) {
  return CreateUnopenedInode(BeginOperation(), std::move(caller),
                             {.parent = parent,
                              .name = std::move(name),
                              .mode = S_IFLNK | ACCESSPERMS,
                              .symlink_target = std::move(target)});
}

Task<Result<CreateReply>> Filesystem::Create(Caller caller, InodeId parent, std::string name,
                                             uint32_t mode, int flags) {
  const CreateOperation operation{
      .parent = parent, .name = std::move(name), .mode = S_IFREG | (mode & ALLPERMS)};
  HostComponents& host = BeginOperation();
  for (int attempt = 0; attempt < kMaxCreateAttemptCount; ++attempt) {
    Result<CreateReply> reply = co_await CreateInode(host, caller, operation, flags);
    if (reply.status().ToErrno() != EEXIST || (flags & O_EXCL) != 0) co_return reply;

    const HostInodePointer directory =
        HIVEFS_CO_TRY(co_await host.reader.GetKnownDirectory(parent));
    const Result<HostInodePointer> found = co_await host.reader.Lookup(directory, operation.name);
    if (!found.ok()) break;
    const HostInodePointer& target = *found;
    if (!target) continue;
    // The kernel applies this reply's size even if another handle has written meanwhile.
    if (!target->handles.empty() || !MayOpenUnchecked(caller, target->state, flags)) break;
    // The kernel holds the directory's lock, so the open must not wait for another writer.
    const Result<OpenReply> file =
        co_await host.handles.Open(caller, target->id(), flags, /*write_wait=*/{});
    if (file.ok()) {
      const EntryReply uncached_entry{.target = {target->id(), target->state.attributes},
                                      .name = operation.name};
      co_return CreateReply{uncached_entry, *file};
    }
    if (file.status().ToErrno() != ESTALE) break;
  }
  co_return Status::FromErrno(ESTALE);
}

Task<Result<EntryReply>> Filesystem::Link(InodeId inode, InodeId parent, std::string name,
                                          InterruptFlag interrupt, NameConditions conditions) {
  HostComponents& host = BeginOperation();
  const HostInodePointer directory = HIVEFS_CO_TRY(co_await host.reader.GetKnownDirectory(parent));
  const LinkOperation operation{parent, name, inode, host.context.GetWallTime()};
  const HostInodePointer target =
      HIVEFS_CO_TRY(co_await LinkInode(host.names, operation, interrupt, std::move(conditions)));
  co_return host.reader.MakeEntryReply(*directory, name, target.get());
}

Task<Status> Filesystem::Unlink(InodeId parent, std::string name, InterruptFlag interrupt,
                                NameConditions conditions) {
  return BeginOperation().remover.RemoveEntry(
      {parent, std::move(name), /*is_directory=*/false, host_->context.GetWallTime()},
      std::move(interrupt), std::move(conditions));
}

Task<Status> Filesystem::RemoveDirectory(InodeId parent, std::string name, InterruptFlag interrupt,
                                         NameConditions conditions) {
  return BeginOperation().remover.RemoveEntry(
      {parent, std::move(name), /*is_directory=*/true, host_->context.GetWallTime()},
      std::move(interrupt), std::move(conditions));
}

Task<Status> Filesystem::Rename(InodeId parent, std::string name, InodeId new_parent,
                                std::string new_name, RenameMode mode, InterruptFlag interrupt,
                                NameConditions conditions) {
  HostContext& context = BeginOperation().context;
  const RenameOperation operation{parent, name, new_parent, new_name, mode, context.GetWallTime()};
  co_return co_await RenameEntry(host_->names, operation, interrupt, std::move(conditions));
}

Task<Result<std::vector<ListedEntry>>> Filesystem::ReadDirectory(InodeId directory, uint64_t cookie,
                                                                 size_t max_count,
                                                                 bool with_attributes) {
  MetadataReader& reader = BeginOperation().reader;
  const HostInodePointer parent =
      HIVEFS_CO_TRY(co_await (cookie < kDotDotCookie ? reader.GetDirectory(directory)
                                                     : reader.GetKnownDirectory(directory)));
  std::vector<ListedEntry> listed;
  if (cookie < kDotCookie) listed.push_back({".", directory, S_IFDIR, kDotCookie});
  if (cookie < kDotDotCookie) {
    const InodeId above = directory == kRootInode ? directory : parent->state.parent;
    listed.push_back({"..", above, S_IFDIR, kDotDotCookie});
  }
  if (listed.size() >= max_count) {
    listed.resize(max_count);
    co_return listed;
  }
  std::vector<DirectoryEntry> entries = HIVEFS_CO_TRY(co_await reader.ListEntries(
      parent, cookie <= kDotDotCookie ? 0 : cookie, max_count - listed.size()));
  if (cookie <= kDotDotCookie) host_->tree_prefetcher.RecordListing(parent);
  for (DirectoryEntry& entry : entries) {
    listed.push_back({std::move(entry.name), entry.inode, entry.type, entry.cookie});
    if (!with_attributes) continue;
    if (const HostInodePointer target = reader.FindCurrentInode(entry.inode)) {
      listed.back().entry = reader.MakeEntryReply(*parent, listed.back().name, target.get());
    }
  }
  co_return listed;
}

Task<Status> Filesystem::SyncDirectory(InodeId directory) {
  HostContext& context = BeginOperation().context;
  HIVEFS_CO_TRY(co_await host_->creator.SyncHiddenFiles());
  const HostInodePointer inode = context.inodes.Find(directory);
  co_return co_await context.pipeline->WaitUntilDurable(inode ? inode->last_name_sequence
                                                              : Sequence{});
}

Task<Result<InodePermissions>> Filesystem::GetKnownPermissions(InodeId inode) {
  co_return GetInodePermissions(HIVEFS_CO_TRY(co_await host_->reader.GetKnownInode(inode))->state);
}

std::optional<DirectoryLocation> Filesystem::FindKnownLocation(InodeId directory) const {
  const HostInodePointer inode = host_->context.inodes.Find(directory);
  if (!inode || !inode->directory || inode->state.attributes.link_count == 0) return std::nullopt;
  return DirectoryLocation{inode->state.parent, inode->state.name};
}

Task<Result<std::string>> Filesystem::GetDirectoryPath(InodeId directory) {
  std::string path;
  for (std::set<InodeId> visited; directory != kRootInode;) {
    if (!directory || !visited.insert(directory).second) co_return Status::FromErrno(ENOENT);
    const HostInodePointer inode = HIVEFS_CO_TRY(co_await host_->reader.GetDirectory(directory));
    path.insert(0, inode->state.name + (path.empty() ? "" : "/"));
    directory = inode->state.parent;
  }
  co_return path;
}

Task<Result<std::vector<ResolvedName>>> Filesystem::ResolveNames(InodeId directory,
                                                                 std::vector<std::string> names) {
  MetadataReader& reader = host_->reader;
  const HostInodePointer parent = HIVEFS_CO_TRY(co_await reader.GetKnownDirectory(directory));
  co_return co_await reader.ResolveNames(parent, std::move(names));
}

}  // namespace hivefs
