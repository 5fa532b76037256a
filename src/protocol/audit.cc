#include "protocol/audit.h"

#include <algorithm>

#include "base/checksum.h"
#include "base/key.h"
#include "protocol/shard_map.h"

namespace hivefs {

ChunkHash MakeLinkKey(InodeId inode, uint32_t type, InodeId parent, std::string_view name) {
  const auto prefix = static_cast<uint16_t>(GetSlot(inode) * (kHashPrefixCount / kInodeSlotCount));
  ChunkHash key;
  std::ranges::copy(MakeKey(prefix, inode, type & S_IFMT, S_ISDIR(type) ? parent : InodeId{},
                            ComputeCrc32c(S_ISDIR(type) ? name : "")),
                    key.bytes.begin());
  return key;
}

InodeId GetLinkKeyInode(const ChunkHash& key) {
  return {ParseKeyPart<uint64_t>(key.view(), sizeof(uint16_t))};
}

void AuditFindings::AddChunkProblem(ChunkProblem problem) {
  const auto position = problem.is_data_lost ? chunk_problems.begin() : chunk_problems.end();
  chunk_problems.insert(position, std::move(problem));
  if (chunk_problems.size() > kMaxAuditExampleCount) chunk_problems.pop_back();
}

void AuditFindings::AddInodeProblem(InodeProblem problem) {
  ++namespace_errors;
  if (inode_problems.size() < kMaxAuditExampleCount) inode_problems.push_back(std::move(problem));
}

void AuditFindings::AddUncheckedNode(const UncheckedNode& unchecked) {
  if (std::ranges::count(unchecked_nodes, unchecked.node, &UncheckedNode::node) == 0) {
    unchecked_nodes.push_back(unchecked);
  }
}

uint64_t AuditFindings::CountOmittedProblems() const {
  return missing_chunks + corrupt_replicas + under_replicated_chunks + over_replicated_chunks +
         reference_count_mismatches + namespace_errors - chunk_problems.size() -
         inode_problems.size();
}

void AuditFindings::Merge(const AuditFindings& other) {
  unchecked_chunks += other.unchecked_chunks;
  unsettled_chunks += other.unsettled_chunks;
  for (const UncheckedNode& unchecked : other.unchecked_nodes) AddUncheckedNode(unchecked);
  std::ranges::copy(other.missing_hashes, std::back_inserter(missing_hashes));
  std::ranges::copy(other.unreachable_hashes, std::back_inserter(unreachable_hashes));
  chunk_count += other.chunk_count;
  missing_chunks += other.missing_chunks;
  corrupt_replicas += other.corrupt_replicas;
  under_replicated_chunks += other.under_replicated_chunks;
  over_replicated_chunks += other.over_replicated_chunks;
  reference_count_mismatches += other.reference_count_mismatches;
  namespace_errors += other.namespace_errors - other.inode_problems.size();
  for (const ChunkProblem& problem : other.chunk_problems) AddChunkProblem(problem);
  for (const InodeProblem& problem : other.inode_problems) AddInodeProblem(problem);
  std::ranges::copy(other.suspect_inodes, std::back_inserter(suspect_inodes));
}

}  // namespace hivefs
