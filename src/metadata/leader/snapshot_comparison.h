#pragma once

#include "metadata/state/row_versions.h"
#include "protocol/snapshot_changes.h"

namespace hivefs::metadata {

// Fails if a project whose root is on this shard is in one of two retained snapshots, and omitted
// from the other. No index lists its files as changes.
Status CheckSameProjects(RowVersions& versions, SnapshotId earlier, SnapshotId later);

// Compares the rows of a shard in two snapshots, which are retained. Each call does bounded work.
class SnapshotComparison {
 public:
  SnapshotComparison(ShardStore& store, RowVersions& versions)
      : store_(store), versions_(versions) {}

  ListSnapshotChangesReply ListChanges(const ListSnapshotChangesRequest& request);
  // With a `later_number` above all snapshots, it compares with the live rows.
  ChangedRows ListChangedRows(const ListSnapshotChangesRequest& request);
  // Lists the entries of `snapshot` from `cursor` on, as added links. With `includes_dangling` it
  // also lists entries whose directory `snapshot` lacks.
  ChangedRows ListAllLinks(SnapshotId snapshot, std::string_view cursor, bool includes_dangling);
  ChangedRows ListLiveInodes(std::string_view cursor);
  bool HasLink(SnapshotNumber number, const SnapshotLink& link);

 private:
  struct ComparedRow {
    std::string key;
    // An absent row is empty.
    std::optional<std::string> earlier;
    std::optional<std::string> later;
  };

  // Returns the next entries and inodes that have a version between the two snapshots.
  std::vector<ComparedRow> ReadChangedRows(const ListSnapshotChangesRequest& request,
                                           std::string& next_cursor);
  static void CompareEntry(const ComparedRow& row, std::vector<SnapshotLink>& removed_links,
                           std::vector<SnapshotLink>& added_links);

  ShardStore& store_;
  RowVersions& versions_;
};

}  // namespace hivefs::metadata
