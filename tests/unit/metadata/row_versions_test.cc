#include <random>

#include "metadata/state/row_normalization.h"
#include "simulation/environment/random.h"
#include "unit/metadata/shard_state_fixture.h"

namespace hivefs::metadata {
namespace {

using RowMap = std::map<std::string, std::string>;

class RowVersionsTest : public ShardStateTest {
 protected:
  SnapshotId TakeSnapshot(ProjectId project = kRootProject,
                          std::vector<ProjectId> omitted_projects = {}) {
    const SnapshotNumber number{++last_number_};
    TakeValue(Apply(BeginCutCommand{number}));
    TakeValue(Apply(CutCommand{number, {project}, std::move(omitted_projects)}));
    EXPECT_TRUE(*Apply(EndCutCommand{number}));
    return {project, number};
  }

  void DeleteSnapshot(SnapshotId snapshot) {
    TakeValue(Apply(DeleteSnapshotCommand{snapshot}));
    while (!*Apply(MergeVersionsCommand{snapshot})) {
    }
  }

  void RemoveFile(const std::string& name, InodeId inode) {
    TakeValue(Execute(kMountA, UnlinkOperation{GetInode(inode).parent, name}));
    ReleaseInode(inode);
    TakeValue(Apply(ReapCommand{{{inode, {}}}}));
  }

  RowMap ReadLiveRows() {
    RowMap rows;
    for (const auto& [key, value] : store_.values()) {
      if (key.front() == kInodeTag) {
        const Inode inode = *Decode<Inode>(value);
        known_inodes_.insert(inode.id);
        if (inode.attributes.link_count == 0) continue;
      }
      if (IsVersionedKey(key)) rows[key] = value;
    }
    return rows;
  }

  RowMap ReadSnapshotRows(SnapshotId snapshot, size_t batch_count = 1000) {
    RowMap rows;
    ReadLiveRows();
    for (const InodeId id : known_inodes_) {
      if (const auto inode = versions_.FindInode(snapshot, id))
        rows[MakeKey(kInodeTag, id)] = EncodeToString(*inode);
    }
    for (const char tag : {kEntryTag, kExtentTag}) {
      const std::string end = GetPrefixEnd(MakeKey(tag));
      for (std::string begin = MakeKey(tag); begin != end;) {
        SnapshotRange range = versions_.ReadRange(snapshot.number, begin, end, batch_count);
        EXPECT_GT(range.end, begin);
        rows.merge(range.rows);
        begin = range.end;
      }
    }
    return rows;
  }

  ReferenceCounts RecountReferences() {
    ReferenceCounts counts;
    for (const auto& [key, value] : store_.values()) {
      const std::string_view row_key = key.front() == kVersionTag ? GetVersionedKey(key) : key;
      if (!IsVersionedKey(row_key)) continue;
      for (const ExtentRun& run : DecodeExtentRuns(row_key, value))
        counts[run.first.hash] += run.count;
    }
    return counts;
  }

  ptrdiff_t CountRows(char tag) {
    return std::ranges::count_if(store_.values(),
                                 [tag](const auto& row) { return row.first.front() == tag; });
  }

  // Returns a transaction of this shard that creates a directory, and awaits its decision.
  TransactionId BeginTransaction() {
    const InodeId id = MakeInodeId(*Apply(AllocateSerialsRequest{1}), 0);
    const Plan plan = *MakePlan(CreateOperation{kRootInode, "directory", id, S_IFDIR | 0755});
    return {ShardId{2}, *Apply(BeginCommand{ShardId{2}, {MakeRequestKey(kMountA)}, plan.steps})};
  }

  RowVersions& versions_ = tables_.versions();
  uint64_t last_number_ = 0;
  std::set<InodeId> known_inodes_;  // All that ReadLiveRows has seen.
};

TEST_F(RowVersionsTest, ShardWithoutSnapshotsWritesNoSnapshotRow) {
  const InodeId file = CreateInode("file");
  TakeValue(Apply(MakeCommit(MakeWrite(file, 0, 100, 10, 0))));
  for (const char tag : {kChangeTag, kSnapshotTag, kCutTag, kVersionTag})
    EXPECT_EQ(CountRows(tag), 0);
}

TEST_F(RowVersionsTest, RemovedFileKeepsItsReferencesUntilTheLastSnapshotIsDeleted) {
  const InodeId file = CreateInode("file");
  TakeValue(Apply(MakeCommit(MakeWrite(file, 0, 100, 10, 0))));
  const ReferenceCounts counts = GetReferenceCounts();
  const SnapshotId first = TakeSnapshot();
  const SnapshotId second = TakeSnapshot();
  RemoveFile("file", file);
  EXPECT_EQ(GetReferenceCounts(), counts);
  EXPECT_EQ(versions_.snapshots().at(second).usage.extent_bytes, 1000);
  DeleteSnapshot(second);
  EXPECT_EQ(GetReferenceCounts(), counts);
  EXPECT_EQ(versions_.snapshots().at(first).usage.extent_bytes, 1000);
  DeleteSnapshot(first);
  EXPECT_EQ(GetReferenceCounts(), ReferenceCounts());
}

TEST_F(RowVersionsTest, TemporaryFilesLeaveNoVersion) {
  TakeSnapshot();
  for (const bool has_later_snapshot : {false, true}) {
    const InodeId file = CreateInode("file");
    TakeValue(Apply(MakeCommit(MakeWrite(file, 0, 100, 10, 0))));
    const std::optional later = has_later_snapshot ? std::optional(TakeSnapshot()) : std::nullopt;
    RemoveFile("file", file);
    if (later) DeleteSnapshot(*later);
    EXPECT_EQ(CountRows(kVersionTag), 1) << "only the root has changed";
  }
}

TEST_F(RowVersionsTest, NewFileCostsOneVersionAndAnOrphansInodeNone) {
  const InodeId orphan = CreateInode("orphan");
  TakeValue(Apply(MakeCommit(MakeWrite(orphan, 0, 1, 10, 0))));
  TakeValue(Execute(kMountA, UnlinkOperation{kRootInode, "orphan"}));
  TakeSnapshot();
  ReleaseInode(orphan);
  TakeValue(Apply(ReapCommand{{{orphan, {}}}}));
  EXPECT_EQ(GetReferenceCounts(), ReferenceCounts());
  for (int index = 0; index < 10; ++index)
    TakeValue(Apply(MakeCommit(MakeWrite(CreateInode(std::to_string(index)), 0, 1, 10, 0))));
  EXPECT_EQ(CountRows(kVersionTag), 11) << "the root and its new entries";
}

TEST_F(RowVersionsTest, DeletionDoesBoundedWorkAndSkipsItsTombstones) {
  const SnapshotId snapshot = TakeSnapshot();
  for (int index = 0; index < 3000; ++index) CreateInode(std::to_string(index));
  TakeValue(Apply(DeleteSnapshotCommand{snapshot}));
  store_.scanned_tombstone_count = 0;
  for (bool is_complete = false; !is_complete;) {
    const ptrdiff_t count = CountRows(kVersionTag);
    is_complete = *Apply(MergeVersionsCommand{snapshot});
    EXPECT_LE(count - CountRows(kVersionTag), 1024);
  }
  EXPECT_EQ(store_.scanned_tombstone_count, 0);
  EXPECT_EQ(CountRows(kVersionTag) + CountRows(kChangeTag) + CountRows(kSnapshotTag), 0);
}

TEST_F(RowVersionsTest, ChangeBetweenCutAndEndViolatesTheCut) {
  const InodeId file = CreateInode("file");
  TakeValue(Apply(BeginCutCommand{{1}}));
  TakeValue(Apply(MakeCommit(MakeWrite(file, 0, 1, 10, 0))));
  TakeValue(Apply(CutCommand{{1}, {kRootProject}}));
  TakeValue(Apply(PrepareRequest{kMountA, 1, {MakeHash(1)}}));
  EXPECT_TRUE(*Apply(EndCutCommand{{1}}));

  TakeValue(Apply(BeginCutCommand{{2}}));
  TakeValue(Apply(CutCommand{{2}, {kRootProject}}));
  TakeValue(Apply(MakeCommit(MakeWrite(file, 0, 1, 10, 1))));
  TakeValue(Apply(CutCommand{{2}, {kRootProject}}));
  tables_.Reload();
  EXPECT_FALSE(*Apply(EndCutCommand{{2}}));
  EXPECT_FALSE(*Apply(EndCutCommand{{2}}));
}

TEST_F(RowVersionsTest, CommitDecisionAfterBeginViolatesTheCutAndAnAbortDoesNot) {
  for (const Decision decision : {Decision::kAbort, Decision::kCommit}) {
    const SnapshotNumber number{++last_number_};
    const TransactionId transaction = BeginTransaction();
    TakeValue(Apply(BeginCutCommand{number}));
    TakeValue(Apply(DecideCommand{transaction, decision}));
    TakeValue(Apply(BeginCutCommand{number}));
    TakeValue(Apply(CutCommand{number, {kRootProject}}));
    EXPECT_EQ(*Apply(EndCutCommand{number}), decision == Decision::kAbort);
  }
}

TEST_F(RowVersionsTest, UndecidedIntentIsNotInTheSnapshot) {
  const RowMap rows = ReadLiveRows();
  const TransactionId transaction = BeginTransaction();
  const SnapshotId snapshot = TakeSnapshot();
  TakeValue(Apply(DecideCommand{transaction, Decision::kCommit}));
  EXPECT_NE(ReadLiveRows(), rows);
  EXPECT_EQ(ReadSnapshotRows(snapshot), rows);
}

TEST_F(RowVersionsTest, LateStepsOfADeletedOrSupersededCutAreRefused) {
  const auto expect_refusals = [&](SnapshotNumber number) {
    EXPECT_EQ(Apply(BeginCutCommand{number}).status().code(), ErrorCode::kConflict);
    EXPECT_EQ(Apply(CutCommand{number, {kRootProject}}).status().code(), ErrorCode::kConflict);
    EXPECT_EQ(Apply(EndCutCommand{number}).status().code(), ErrorCode::kConflict);
    EXPECT_TRUE(versions_.snapshots().empty());
  };
  DeleteSnapshot({kRootProject, {1}});
  expect_refusals({1});
  TakeValue(Apply(BeginCutCommand{{2}}));
  DeleteSnapshot({kRootProject, {2}});
  expect_refusals({2});
  TakeValue(Apply(BeginCutCommand{{3}}));
  TakeValue(Apply(BeginCutCommand{{4}}));
  expect_refusals({3});
}

TEST_F(RowVersionsTest, IncompleteEntryStaysAbsentAfterItsRecordCommits) {
  const InodeId file = CreateInode("temporary");
  RenameOperation rename{kRootInode, "temporary", kRootInode, "final", RenameMode::kNoReplace};
  rename.incomplete_file = file;
  rename.last_record = {kMountA.journal, {1, 1}};
  TakeValue(Execute(kMountA, rename));
  const SnapshotId incomplete = TakeSnapshot();
  TakeValue(Apply(MakeCommit(MakeWrite(file, 0, 1, 10, 0))));
  const SnapshotId complete = TakeSnapshot();

  const std::string key = MakeKey(kEntryTag, kRootInode, GetEntryCookie("final"));
  EXPECT_FALSE(versions_.FindRow(incomplete.number, key));
  EXPECT_TRUE(versions_.FindRow(complete.number, key));
  EXPECT_EQ(GetReferenceCounts(), RecountReferences());
}

TEST_F(RowVersionsTest, MalformedVersionIsRefused) {
  const std::string inode_key = MakeKey(kInodeTag, InodeId{1});
  const SnapshotNumber number{1};
  const std::string entry_key = MakeKey(kEntryTag, InodeId{1}, uint64_t{3});
  EXPECT_TRUE(NormalizeRow(MakeKey(kVersionTag, entry_key, number), "").ok());
  EXPECT_FALSE(NormalizeRow(MakeKey(kVersionTag, inode_key, number), "").ok());
  EXPECT_FALSE(NormalizeRow(MakeKey(kVersionTag, inode_key, number), "\xff").ok());
  EXPECT_FALSE(NormalizeRow(MakeKey(kVersionTag, inode_key), "").ok());
  EXPECT_FALSE(NormalizeRow(MakeKey(kVersionTag, kJournalTag, InodeId{1}, number), "").ok());
  EXPECT_FALSE(NormalizeRow(MakeKey(kChangeTag, kRootProject, number), "").ok());
  EXPECT_FALSE(NormalizeRow(MakeKey(kSnapshotTag, kRootProject), "").ok());
}

TEST_F(RowVersionsTest, OmittedRootHasThePermissionsOfEachSnapshotFromLevel2On) {
  const ProjectId outer = CreateProject("outer");
  const ProjectId scratch = CreateProject("scratch");
  const InodeId root = GetProjectRoot(scratch);
  std::map<SnapshotId, uint32_t> expected_modes{
      {TakeSnapshot(kRootProject, {scratch}), S_IFDIR | 0700}};
  TakeValue(Apply(SetLevelsCommand{{kLevel2, kLevel1}}));
  std::minstd_rand random;
  for (int step = 0; step < 2000; ++step) {
    if (const uint32_t choice = random() % 3; choice == 0) {
      const uint32_t permissions = random() % 01000;
      TakeValue(
          Execute(kMountA, SetAttributesOperation{.inode = root, .permissions = permissions}));
    } else if (choice == 1 && expected_modes.size() < 8) {
      const SnapshotId snapshot =
          random() % 2 == 0 ? TakeSnapshot(outer) : TakeSnapshot(kRootProject, {scratch});
      expected_modes[snapshot] = GetInode(root).attributes.mode;
    } else if (step > 20 && !expected_modes.empty()) {
      const auto position = std::next(expected_modes.begin(),
                                      static_cast<ptrdiff_t>(random() % expected_modes.size()));
      DeleteSnapshot(expected_modes.extract(position).key());
    }
    for (const auto& [snapshot, mode] : expected_modes)
      ASSERT_EQ(tables_.root_permissions().GetOmittedRoot(snapshot, root).attributes.mode, mode);
    ASSERT_LE(CountRows(kRootPermissionsTag), std::ssize(expected_modes));
  }
}

TEST_F(RowVersionsTest, ScratchProjectIsNotRetained) {
  const ProjectId scratch = CreateProject("scratch");
  const ProjectId other = CreateProject("other");
  const InodeId file = CreateInode("file", S_IFREG, GetProjectRoot(scratch));
  // The file has so many pages that they outlast its inode.
  TakeValue(Apply(MakeCommit(MakeWrite(file, 0, 20000, 10, 0))));
  const SnapshotId snapshot = TakeSnapshot(kRootProject, {scratch});
  TakeSnapshot(other);
  EXPECT_FALSE(versions_.FindInode(snapshot, file));
  RemoveFile("file", file);
  ASSERT_TRUE(HasGarbage(tables_));
  RemoveGarbage();
  EXPECT_EQ(GetReferenceCounts(), ReferenceCounts());
  EXPECT_EQ(CountRows(kVersionTag) + CountRows(kRemovedTag), 0);
}

TEST_F(RowVersionsTest, SnapshotOfAProjectKeepsThePagesOfARemovedInode) {
  const ProjectId project = CreateProject("project");
  const InodeId file = CreateInode("file", S_IFREG, GetProjectRoot(project));
  TakeValue(Apply(MakeCommit(MakeWrite(file, 0, 20000, 10, 0))));
  const ReferenceCounts counts = GetReferenceCounts();
  const SnapshotId snapshot = TakeSnapshot(project);
  RemoveFile("file", file);
  RemoveGarbage();
  EXPECT_EQ(GetReferenceCounts(), counts);
  DeleteSnapshot(snapshot);
  EXPECT_EQ(GetReferenceCounts(), ReferenceCounts());
}

// The seeds from this one on also have projects.
constexpr int kFirstProjectSeed = 20;

class RandomVersionsTest : public RowVersionsTest, public testing::WithParamInterface<int> {
 protected:
  RandomVersionsTest() {
    if (GetParam() < kFirstProjectSeed) return;
    for (const char* name : {"first", "second"}) {
      const ProjectId project = projects_.emplace_back(CreateProject(name));
      inode_projects_[GetProjectRoot(project)] = project;
    }
  }

  ProjectId PickProject() {
    return projects_.size() == 1 ? kRootProject : random_.PickElement(projects_);
  }

  RowMap SelectCoveredRows(SnapshotId snapshot, RowMap rows) {
    std::erase_if(rows, [&](const auto& row) {
      const ProjectId project =
          inode_projects_[{ParseKeyPart<uint64_t>(row.first, kFirstPartOffset)}];
      return snapshot.project ? project != snapshot.project
                              : project && project == omitted_projects_[snapshot];
    });
    return rows;
  }

  void ChangeRandomFile() {
    const std::string name = std::to_string(random_.GenerateBelow(6));
    InodeId& file = files_[name];
    if (!file) {
      const ProjectId project = PickProject();
      file = CreateInode(name, S_IFREG, GetProjectRoot(project));
      inode_projects_[file] = project;
    } else if (random_.GenerateBool(0.2)) {
      RemoveFile(name, std::exchange(file, {}));
    } else if (random_.GenerateBool(0.2)) {
      TakeValue(Apply(
          MakeCommit(SetAttributesOperation{.inode = file, .size = random_.GenerateBelow(3000)})));
    } else {
      // The longest writes have enough pages for a truncation to detach them.
      const uint32_t count = random_.GenerateBool(0.01) ? 20000 : random_.PickValue({1, 3, 200});
      TakeValue(Apply(MakeCommit(
          MakeWrite(file, random_.GenerateBelow(3000), count, 10, random_.GenerateBelow(50)))));
    }
  }

  void RunRandomStep() {
    const uint64_t choice = random_.GenerateBelow(20);
    if (choice < 2) {
      const ProjectId project = PickProject();
      const ProjectId omitted = project ? kRootProject : PickProject();
      const SnapshotId snapshot = TakeSnapshot(project, std::vector(omitted ? 1 : 0, omitted));
      omitted_projects_[snapshot] = omitted;
      expected_rows_[snapshot] = SelectCoveredRows(snapshot, ReadLiveRows());
    } else if (choice < 4 && !expected_rows_.empty()) {
      const auto chosen =
          std::next(expected_rows_.begin(),
                    static_cast<ptrdiff_t>(random_.GenerateBelow(expected_rows_.size())));
      TakeValue(Apply(DeleteSnapshotCommand{chosen->first}));
      deleted_.push_back(expected_rows_.extract(chosen).key());
    } else if (choice < 6 && !deleted_.empty()) {
      const SnapshotId snapshot = random_.PickElement(deleted_);
      if (*Apply(MergeVersionsCommand{snapshot})) std::erase(deleted_, snapshot);
    } else if (choice == 6) {
      TakeValue(Apply(RemoveGarbageCommand{}));
    } else if (choice == 7) {
      tables_.Reload();
    } else {
      ChangeRandomFile();
    }
  }

  SeededRandom random_{static_cast<uint64_t>(GetParam())};
  std::vector<ProjectId> projects_{kRootProject};
  std::map<InodeId, ProjectId> inode_projects_;
  std::map<SnapshotId, ProjectId> omitted_projects_;
  std::map<std::string, InodeId> files_;
  std::map<SnapshotId, RowMap> expected_rows_;
  std::vector<SnapshotId> deleted_;
};

TEST_P(RandomVersionsTest, SnapshotsKeepTheirRowsAndReferences) {
  for (int step = 1; step <= 300; ++step) {
    RunRandomStep();
    if (step % 10 != 0) continue;
    for (const auto& [snapshot, rows] : expected_rows_) {
      const RowMap actual_rows = ReadSnapshotRows(snapshot, random_.PickValue({1, 3, 1000}));
      ASSERT_TRUE(SelectCoveredRows(snapshot, actual_rows) == rows) << step;
      for (const auto& [key, value] : SelectCoveredRows(snapshot, ReadLiveRows())) {
        if (key.front() == kInodeTag) continue;
        const auto expected = rows.contains(key) ? std::optional(rows.at(key)) : std::nullopt;
        ASSERT_EQ(versions_.FindRow(snapshot.number, key), expected) << step;
      }
    }
  }
  EXPECT_EQ(GetReferenceCounts(), RecountReferences());
  EXPECT_EQ(CountRows(kVersionTag), CountRows(kChangeTag));
  for (const auto& [key, value] : store_.values()) EXPECT_TRUE(NormalizeRow(key, value).ok());

  for (const auto& [snapshot, rows] : expected_rows_) deleted_.push_back(snapshot);
  for (const SnapshotId snapshot : deleted_) DeleteSnapshot(snapshot);
  EXPECT_EQ(CountRows(kVersionTag) + CountRows(kChangeTag) + CountRows(kSnapshotTag), 0);
  EXPECT_EQ(CountRows(kOmittedTag), 0);
  EXPECT_EQ(GetReferenceCounts(), RecountReferences());
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomVersionsTest, testing::Range(0, 2 * kFirstProjectSeed));

}  // namespace
}  // namespace hivefs::metadata
