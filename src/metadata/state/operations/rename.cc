#include "metadata/state/operations/rename.h"

#include <cerrno>
#include <set>

#include "metadata/state/operations/unlink.h"

namespace hivefs::metadata {
namespace {

Task<Status> CheckNotAncestor(InodeId moved, InodeId directory, ParentReader read_parent) {
  for (std::set<InodeId> ancestors; directory != kRootInode;) {
    if (!ancestors.insert(directory).second) {
      co_return Status::FromErrno(
          EIO,
          fmt::format("directory {} is its own ancestor; run `hivefs fsck --repair`", directory));
    }
    if (directory == moved) co_return Status::FromErrno(EINVAL, "rename into a subdirectory");
    directory = HIVEFS_CO_TRY(co_await read_parent(directory));
  }
  co_return Status();
}

}  // namespace

Result<Plan> PlanRename(const RenameOperation& rename, const StoredEntry& source,
                        const StoredEntry& target) {
  const bool is_exchange = rename.mode == RenameMode::kExchange;
  if (!source.inode || (is_exchange && !target.inode)) return Status::FromErrno(ENOENT);
  if (target.inode && rename.mode == RenameMode::kNoReplace) return Status::FromErrno(EEXIST);
  Plan plan{{}, source.inode, target.inode};
  if (source.inode == target.inode) return plan;

  const StoredEntry swapped = is_exchange ? target : StoredEntry{};
  std::optional<RecordId> last_record;
  if (source.inode == rename.incomplete_file) last_record = rename.last_record;
  plan.steps = {
      EntryStep{rename.parent, rename.name, source.inode, swapped.inode, swapped.type, rename.time},
      EntryStep{rename.new_parent, rename.new_name, target.inode, source.inode, source.type,
                rename.time, last_record},
      LinkStep{source.inode, 0, rename.new_parent, rename.new_name, rename.time}};
  if (is_exchange) {
    plan.steps.emplace_back(LinkStep{target.inode, 0, rename.parent, rename.name, rename.time});
  } else if (target.inode) {
    HIVEFS_TRY(CheckEntryType(target, S_ISDIR(source.type)));
    plan.steps.emplace_back(LinkStep{target.inode, -1, {}, {}, rename.time});
  }
  if (rename.parent != rename.new_parent && (S_ISDIR(source.type) || S_ISDIR(swapped.type))) {
    plan.steps.emplace_back(RenameLockStep{});
    plan.moves_directory = true;
  }
  return plan;
}

Task<Status> CheckNoCycle(RenameOperation rename, ExecuteReply reply, ParentReader read_parent) {
  HIVEFS_CO_TRY(co_await CheckNotAncestor(reply.target, rename.new_parent, read_parent));
  if (rename.mode != RenameMode::kExchange) co_return Status();
  co_return co_await CheckNotAncestor(reply.replaced, rename.parent, read_parent);
}

}  // namespace hivefs::metadata
