#include "simulation/kernel/kernel.h"

#include <fcntl.h>
#include <sys/stat.h>

namespace hivefs::kernel_model {

Inode::~Inode() {
  kernel.inodes.erase(node_id);
  ++kernel.eviction_count;
  if (!kernel.is_shutting_down) kernel.connection.SendForget(node_id, lookup_count);
}

File::File(std::shared_ptr<Dentry> opened, int open_flags, const fuse_open_out& reply)
    : dentry(std::move(opened)),
      inode(*dentry->inode),
      flags(open_flags & ~(O_CREAT | O_EXCL | O_TRUNC)),
      handle(reply.fh),
      fuse_flags(reply.open_flags),
      lock_owner(inode.kernel.AllocateLockOwner()),
      readahead_page_count(inode.kernel.options.readahead_page_count) {
  constexpr uint32_t kModelledFlags = FOPEN_DIRECT_IO | FOPEN_KEEP_CACHE | FOPEN_NOFLUSH;
  HIVEFS_CHECK((fuse_flags & ~kModelledFlags) == 0, "open flags {:#x} are not modelled",
               fuse_flags);
}

File::~File() {
  Kernel& kernel = inode.kernel;
  if (kernel.is_shutting_down) return;
  kernel.free_lock_owners.push_back(lock_owner);
  fuse_release_in arguments{.fh = handle, .flags = flags};
  if (has_flock) arguments = {handle, flags, FUSE_RELEASE_FLOCK_UNLOCK, lock_owner};
  kernel.connection.SendBackgroundRequest(
      {},
      {S_ISDIR(inode.attributes.mode) ? FUSE_RELEASEDIR : FUSE_RELEASE, inode.node_id,
       EncodeStruct(arguments)},
      [inode_reference = dentry->inode](const Connection::Reply&) {});
}

Kernel::Kernel(Simulator& simulator, std::string name, const KernelOptions& kernel_options)
    : loop(simulator.driver().main_loop()),
      random(simulator.random()),
      host_name(std::move(name)),
      options(kernel_options),
      scheduler(random, options.preemption_probability, options.preemption_time),
      connection(scheduler, host_name),
      root(std::make_shared<Dentry>()) {
  root->inode = std::make_shared<Inode>(*this, FUSE_ROOT_ID);
  root->inode->attributes.mode = S_IFDIR;
  root->inode->directory_alias = root;
  inodes[FUSE_ROOT_ID] = root->inode.get();
}

uint64_t Kernel::AllocateLockOwner() {
  if (free_lock_owners.empty()) return ++lock_owner_count;
  const uint64_t lock_owner = free_lock_owners.back();
  free_lock_owners.pop_back();
  return lock_owner;
}

}  // namespace hivefs::kernel_model
