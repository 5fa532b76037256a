#include "simulation/kernel/name_calls.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "simulation/kernel/page_cache.h"
#include "simulation/kernel/path_walk.h"

namespace hivefs::kernel_model {
namespace {

using FileResult = Result<std::shared_ptr<File>>;

void RecordUnlink(Kernel& kernel, const std::shared_ptr<Dentry>& dentry) {
  Inode& inode = *dentry->inode;
  inode.attribute_version = ++kernel.attribute_version;
  inode.invalid_attributes |= kTimeAttributes;
  inode.is_removed_directory = S_ISDIR(inode.attributes.mode);
  if (inode.attributes.nlink > 0) --inode.attributes.nlink;
  InvalidateDentry(kernel, dentry);
}

// Sends a request that changes `directory`. Some errors invalidate `dentries`.
Task<Connection::Reply> ChangeDirectory(const Process& process, fuse_opcode opcode,
                                        Inode& directory, std::string arguments,
                                        std::vector<std::shared_ptr<Dentry>> dentries) {
  Kernel& kernel = process.kernel;
  Connection::Reply reply = co_await CallMount(process, opcode, directory, std::move(arguments));
  if (reply.ok()) directory.invalid_attributes = kAllAttributes;
  const int error = reply.status().ToErrno();
  for (const std::shared_ptr<Dentry>& dentry : dentries) {
    const bool is_refuted = kernel.IsAtLeast({6, 6}) && error == (dentry->inode ? ENOENT : EEXIST);
    if (is_refuted || (dentry->inode && error == EINTR)) InvalidateDentry(kernel, dentry);
  }
  co_return reply;
}

Task<FileResult> FinishOpen(std::shared_ptr<Dentry> dentry, int flags, fuse_open_out reply) {
  const auto file = std::make_shared<File>(std::move(dentry), flags, reply);
  if ((reply.open_flags & FOPEN_KEEP_CACHE) == 0) {
    co_await InvalidatePages(file->inode);
  }
  co_return file;
}

Task<FileResult> CreateFile(const Process& process, Location location,
                            std::shared_ptr<Dentry> negative_dentry, int flags) {
  Inode& directory = location.GetDirectory();
  HIVEFS_CO_TRY(co_await CheckPermission(process, directory, W_OK | X_OK));
  const fuse_create_in arguments{.flags = static_cast<uint32_t>(flags), .mode = S_IFREG | 0666};
  const std::string reply = HIVEFS_CO_TRY(
      co_await ChangeDirectory(process, FUSE_CREATE, directory,
                               EncodeStruct(arguments) + location.name + '\0', {negative_dentry}));
  const auto dentry = HIVEFS_CO_TRY(
      co_await AddDentry(process.kernel, location, DecodeStruct<fuse_entry_out>(reply)));
  co_return co_await FinishOpen(dentry, flags,
                                DecodeStruct<fuse_open_out>(reply, sizeof(fuse_entry_out)));
}

// Without FUSE_ATOMIC_O_TRUNC, OPEN lacks O_TRUNC, and a SETATTR without a handle follows it.
Task<FileResult> OpenDentry(const Process& process, std::shared_ptr<Dentry> dentry, int flags) {
  Inode& inode = *dentry->inode;
  const int access_mode = flags & O_ACCMODE;
  if ((flags & O_TRUNC) != 0) inode.kernel.truncating_open_ids.insert(process.id);
  const absl::Cleanup end_call = [&] { process.kernel.truncating_open_ids.erase(process.id); };
  HIVEFS_CO_TRY(co_await CheckPermission(
      process, inode, (access_mode != O_WRONLY ? R_OK : 0) | (access_mode != O_RDONLY ? W_OK : 0)));
  const fuse_open_in arguments{static_cast<uint32_t>(flags & ~(O_CREAT | O_EXCL | O_TRUNC))};
  const fuse_opcode opcode = S_ISDIR(inode.attributes.mode) ? FUSE_OPENDIR : FUSE_OPEN;
  const auto reply = DecodeStruct<fuse_open_out>(
      HIVEFS_CO_TRY(co_await CallMount(process, opcode, inode, EncodeStruct(arguments))));
  FileResult file = co_await FinishOpen(dentry, flags, reply);
  if ((flags & O_TRUNC) != 0) {
    HIVEFS_CO_TRY(co_await SetAttributes(process, inode, {.valid = FATTR_SIZE}));
  }
  co_return file;
}

// The request's arguments are `prefix`, the name and `suffix`. A link locks its `target`.
Task<Status> MakeEntry(const Process& process, PathWalk walk, std::string path, fuse_opcode opcode,
                       std::string prefix, std::string suffix, Inode* target = nullptr) {
  process.kernel.created_names[process.id] = path.substr(path.rfind('/') + 1);
  const absl::Cleanup end_call = [&] { process.kernel.created_names.erase(process.id); };
  const Location location = HIVEFS_CO_TRY(co_await walk.ResolveParent(path));
  Inode& directory = location.GetDirectory();
  const Semaphore::Permit lock = co_await directory.lock.Acquire(kExclusiveLock);
  const auto dentry =
      HIVEFS_CO_TRY(co_await walk.LookUpLocked(location, /*forces_revalidation=*/true));
  if (dentry->inode) co_return Status::FromErrno(EEXIST);
  HIVEFS_CO_TRY(co_await CheckPermission(process, directory, W_OK | X_OK));
  Semaphore::Permit target_lock;
  if (target != nullptr) {
    target_lock = co_await target->lock.Acquire(kExclusiveLock);
    if (target->attributes.nlink == 0) co_return Status::FromErrno(ENOENT);
  }
  const auto entry = DecodeStruct<fuse_entry_out>(HIVEFS_CO_TRY(co_await ChangeDirectory(
      process, opcode, directory, prefix + location.name + '\0' + suffix, {dentry})));
  co_return (co_await AddDentry(process.kernel, location, entry)).status();
}

// Requires the locks of both directories.
Task<Status> RenameLocked(const Process& process, PathWalk& walk, Location from, Location to) {
  Kernel& kernel = process.kernel;
  const auto source = HIVEFS_CO_TRY(co_await walk.LookUpLocked(from));
  if (!source->inode) co_return Status::FromErrno(ENOENT);
  const auto target = HIVEFS_CO_TRY(co_await walk.LookUpLocked(to, kernel.IsAtLeast({6, 1})));
  if (IsAncestorOrSelf(*source, *to.parent)) co_return Status::FromErrno(EINVAL);
  if (IsAncestorOrSelf(*target, *from.parent)) co_return Status::FromErrno(ENOTEMPTY);
  if (source->inode == target->inode) co_return Status();
  HIVEFS_CO_TRY(co_await CheckPermission(process, from.GetDirectory(), W_OK | X_OK));
  HIVEFS_CO_TRY(co_await CheckPermission(process, to.GetDirectory(), W_OK | X_OK));
  const Semaphore::Permit source_lock = co_await source->inode->lock.Acquire(kExclusiveLock);
  Semaphore::Permit target_lock;
  if (target->inode) target_lock = co_await target->inode->lock.Acquire(kExclusiveLock);
  const std::string arguments =
      EncodeStruct(fuse_rename_in{to.GetDirectory().node_id}) + from.name + '\0' + to.name + '\0';
  HIVEFS_CO_TRY(co_await ChangeDirectory(process, FUSE_RENAME, from.GetDirectory(), arguments,
                                         {source, target}));
  source->inode->invalid_attributes |= kTimeAttributes;
  to.GetDirectory().invalid_attributes = kAllAttributes;
  if (target->inode) RecordUnlink(kernel, target);
  MoveDentry(kernel, source, to);
  co_return Status();
}

// getdents(2). Adds to `names`, and returns the next cookie, or 0 at the end.
Task<Result<uint64_t>> ReadDirectoryPage(const Process& process, File& file, uint64_t cookie,
                                         std::multiset<std::string>& names) {
  Kernel& kernel = process.kernel;
  const Semaphore::Permit lock = co_await file.inode.lock.Acquire();
  const bool is_plus =
      kernel.HasCapability(FUSE_DO_READDIRPLUS) &&
      (cookie == 0 || !kernel.HasCapability(FUSE_READDIRPLUS_AUTO) || kernel.random.GenerateBool());
  const RequestStart start = GetRequestStart(kernel);
  const std::string reply = HIVEFS_CO_TRY(
      co_await CallMount(process, is_plus ? FUSE_READDIRPLUS : FUSE_READDIR, file.inode,
                         EncodeStruct(fuse_read_in{file.handle, cookie, kPageSize})));
  file.inode.invalid_attributes |= kTimeAttributes;
  cookie = 0;
  for (size_t offset = 0; offset < reply.size();) {
    const auto entry = is_plus ? DecodeStruct<fuse_entry_out>(reply, offset) : fuse_entry_out{};
    if (is_plus) offset += sizeof(entry);
    const auto header = DecodeStruct<fuse_dirent>(reply, offset);
    const std::string name = reply.substr(offset + FUSE_NAME_OFFSET, header.namelen);
    offset += FUSE_DIRENT_SIZE(&header);
    cookie = header.off;
    if (name == "." || name == "..") continue;
    names.insert(name);
    if (entry.nodeid != 0) co_await AddListedDentry(kernel, {file.dentry, name}, entry, start);
  }
  co_return cookie;
}

}  // namespace

Task<FileResult> OpenPath(const Process& process, std::string path, int flags) {
  return RetryStaleWalk(process, [=, &process](PathWalk walk) -> Task<FileResult> {
    std::shared_ptr<Dentry> dentry;
    if ((flags & O_CREAT) == 0) {
      dentry = HIVEFS_CO_TRY(co_await walk.ResolvePath(path));
    } else {
      const bool is_exclusive = (flags & O_EXCL) != 0;
      const Location location = HIVEFS_CO_TRY(co_await walk.ResolveParent(path));
      const Semaphore::Permit lock = co_await location.GetDirectory().lock.Acquire(kExclusiveLock);
      dentry = HIVEFS_CO_TRY(co_await walk.LookUpLocked(location, is_exclusive));
      if (!dentry->inode) co_return co_await CreateFile(process, location, dentry, flags);
      if (is_exclusive) co_return Status::FromErrno(EEXIST);
    }
    co_return co_await OpenDentry(process, dentry, flags);
  });
}

Task<Status> MakeDirectory(const Process& process, std::string path) {
  return RetryStaleWalk(process, [=, &process](PathWalk walk) {
    return MakeEntry(process, walk, path, FUSE_MKDIR, EncodeStruct(fuse_mkdir_in{0777}), "");
  });
}

Task<Status> MakeSymlink(const Process& process, std::string target, std::string path) {
  return RetryStaleWalk(process, [=, &process](PathWalk walk) {
    return MakeEntry(process, walk, path, FUSE_SYMLINK, "", target + '\0');
  });
}

Task<Status> LinkPath(const Process& process, std::string path, std::string new_path) {
  return RetryStaleWalk(process, [=, &process](PathWalk walk) -> Task<Status> {
    const auto source = HIVEFS_CO_TRY(co_await walk.ResolvePath(path));
    co_return co_await MakeEntry(process, walk, new_path, FUSE_LINK,
                                 EncodeStruct(source->inode->node_id), "", source->inode.get());
  });
}

Task<Status> RemovePath(const Process& process, std::string path, fuse_opcode opcode) {
  return RetryStaleWalk(process, [=, &process](PathWalk walk) -> Task<Status> {
    const Location location = HIVEFS_CO_TRY(co_await walk.ResolveParent(path));
    Inode& directory = location.GetDirectory();
    const Semaphore::Permit lock = co_await directory.lock.Acquire(kExclusiveLock);
    const auto dentry = HIVEFS_CO_TRY(co_await walk.LookUpLocked(location));
    if (!dentry->inode) co_return Status::FromErrno(ENOENT);
    HIVEFS_CO_TRY(co_await CheckPermission(process, directory, W_OK | X_OK));
    const Semaphore::Permit target_lock = co_await dentry->inode->lock.Acquire(kExclusiveLock);
    HIVEFS_CO_TRY(
        co_await ChangeDirectory(process, opcode, directory, location.name + '\0', {dentry}));
    RecordUnlink(process.kernel, dentry);
    co_return Status();
  });
}

Task<Status> RenamePath(const Process& process, std::string path, std::string new_path) {
  return RetryStaleWalk(process, [=, &process](PathWalk walk) -> Task<Status> {
    const Location from = HIVEFS_CO_TRY(co_await walk.ResolveParent(path));
    const Location to = HIVEFS_CO_TRY(co_await walk.ResolveParent(new_path));
    std::vector<Semaphore*> locks{&from.GetDirectory().lock};
    if (from.parent != to.parent) {
      locks = {&process.kernel.rename_lock, &from.GetDirectory().lock, &to.GetDirectory().lock};
      if (IsAncestorOrSelf(*to.parent, *from.parent)) std::swap(locks[1], locks[2]);
    }
    std::deque<Semaphore::Permit> permits;
    for (Semaphore* lock : locks) permits.push_back(co_await lock->Acquire(kExclusiveLock));
    co_return co_await RenameLocked(process, walk, from, to);
  });
}

Task<Result<fuse_attr>> StatPath(const Process& process, std::string path) {
  return RetryStaleWalk(process, [=, &process](PathWalk walk) -> Task<Result<fuse_attr>> {
    const auto dentry = HIVEFS_CO_TRY(co_await walk.ResolvePath(path));
    co_return co_await GetAttributes(process, *dentry->inode, kAllAttributes);
  });
}

Task<Status> CheckAccess(const Process& process, std::string path, uint32_t access) {
  return RetryStaleWalk(process, [=, &process](PathWalk walk) -> Task<Status> {
    const auto dentry = HIVEFS_CO_TRY(co_await walk.ResolvePath(path));
    co_return co_await CheckPermission(process, *dentry->inode, access);
  });
}

Task<Status> SetPathAttributes(const Process& process, std::string path, fuse_setattr_in change) {
  return RetryStaleWalk(process, [=, &process](PathWalk walk) -> Task<Status> {
    const auto dentry = HIVEFS_CO_TRY(co_await walk.ResolvePath(path));
    if ((change.valid & FATTR_SIZE) != 0) {
      HIVEFS_CO_TRY(co_await CheckPermission(process, *dentry->inode, W_OK));
    }
    co_return co_await SetAttributes(process, *dentry->inode, change);
  });
}

Task<Result<std::multiset<std::string>>> ListDirectory(const Process& process, std::string path) {
  const auto file = HIVEFS_CO_TRY(co_await OpenPath(process, path, O_RDONLY | O_DIRECTORY));
  std::multiset<std::string> names;
  uint64_t cookie = 0;
  do {
    cookie = HIVEFS_CO_TRY(co_await ReadDirectoryPage(process, *file, cookie, names));
  } while (cookie != 0);
  co_return names;
}

}  // namespace hivefs::kernel_model
