#include "chunk_store/table/table_row.h"
#include "metadata/state/commands.h"
#include "metadata/state/schema.h"
#include "protocol/control.h"
#include "raft/store_keys.h"
#include "unit/pool/pool_fixture.h"

namespace hivefs {
namespace {

// Each test plants one inconsistency in the stopped nodes' stores or containers.
class AuditTest : public MountedPoolTest {
 protected:
  AuditTest() {
    StartPoolAndHost();
    const CreateReply created = CreateFile("file");
    inode_ = created.entry.target.inode;
    WriteBytes(created.file.handle, 0, chunk_.bytes.view());
    CloseAndDrain(created.file.handle);
    CollectGarbage();
    EXPECT_TRUE(Audit().findings.IsClean());
  }

  // Sets a key on every replica.
  void PlantValue(ShardId shard, const std::string& key, std::optional<std::string> value,
                  RaftKeySpace space = RaftKeySpace::kReplicatedEven) {
    for (size_t index = 0; index < nodes_.size(); ++index) {
      nodes_[index]->Kill();
      const auto store = TakeValue(nodes_[index]->OpenKeyValueStore("/disk-0/store", {}));
      store->Write({.values = {{MakeRaftDataPrefix(shard, space) + key, value}}});
      ASSERT_OK(Await(store->Flush()));
    }
    RestartAllNodesAfterPowerCut();
  }

  void PlantIndexEntry(std::optional<ChunkIndexEntry> entry) {
    std::string log_row;
    AppendTableRow({chunk_.descriptor.hash, {entry ? EncodeToString(*entry) : ""}}, log_row);
    PlantValue(GetShard(), MakeKey('w', uint64_t{1000}), log_row, RaftKeySpace::kLocal);
  }

  void PlantEntry(InodeId directory, const metadata::StoredEntry& entry) {
    PlantValue(map_.GetMetadataShard(directory).id,
               MakeKey(metadata::kEntryTag, directory, GetEntryCookie(entry.name)),
               EncodeToString(entry));
  }

  // Missing, corrupt, under-replicated, over-replicated, count mismatches, namespace errors.
  using Counts = std::array<uint64_t, 6>;
  Counts CountProblems(uint64_t unchecked_count = 0) {
    audit_ = Audit();
    const AuditFindings& findings = audit_.findings;
    const Counts counts = {findings.missing_chunks,
                           findings.corrupt_replicas,
                           findings.under_replicated_chunks,
                           findings.over_replicated_chunks,
                           findings.reference_count_mismatches,
                           findings.namespace_errors};
    EXPECT_EQ(findings.IsClean(), counts == Counts() && findings.unchecked_chunks == 0);
    EXPECT_EQ(findings.unchecked_chunks, unchecked_count);
    return counts;
  }

  EncodedChunk chunk_ = MakeChunks(1).front();
  InodeId inode_;
  PoolAudit audit_;
};

TEST_F(AuditTest, PreparedChunksThatArriveDuringTheAuditAreNoProblem) {
  const TestChunks late_chunks = MakeChunks(1000, 64);
  ReferenceChunks(late_chunks);
  // The index then has several pages, and the copies only one.
  for (int batch = 0; batch < 4; ++batch) ReferenceChunks(MakeChunks(4000, 64));
  TaskScope uploads;
  uploads.Spawn([&]() -> Task<> {
    for (const EncodedChunk& chunk : late_chunks) {
      const TestChunks upload = {chunk};
      TakeValue(co_await uploader_->StoreChunks(MakeBatch(upload)));
    }
  });
  for (int round = 0; round < 3; ++round) EXPECT_EQ(CountProblems(), Counts());
}

TEST_F(AuditTest, ReportsDamageInAnyWindowOfALargeShard) {
  TestChunks chunks;
  for (int batch = 0; batch < 5; ++batch) {
    chunks = MakeChunks(4000, 64);
    ReferenceAndStore(chunks);
  }
  CollectGarbage();
  for (size_t index = 0; index < 50; ++index) DamageCopy(index % 3, chunks[index]);
  EXPECT_EQ(CountProblems(), (Counts{0, 50, 50, 0, 0, 0}));
  EXPECT_EQ(audit_.findings.chunk_count, 20001);
}

TEST_F(AuditTest, OutlastsAShortStallOfAllNodes) {
  TaskScope scope;
  scope.Spawn([&]() -> Task<> {
    const SimulatedDiskCounts& counts = nodes_[0]->disk().counts();
    for (const uint64_t read_bytes = counts.read_bytes; counts.read_bytes == read_bytes;) {
      co_await SleepFor(10us);
    }
    for (SimulatedProcess* node : nodes_) node->Pause();
    co_await SleepFor(6s);
    for (SimulatedProcess* node : nodes_) node->Resume();
  });
  const TimePoint start_time = GetTime();
  EXPECT_EQ(CountProblems(), Counts());
  EXPECT_GT(GetTime() - start_time, 6s);
}

TEST_F(AuditTest, ReportsAWrongCount) {
  PlantIndexEntry(ChunkIndexEntry{chunk_.descriptor.size, 2});
  EXPECT_EQ(CountProblems(), (Counts{0, 0, 0, 0, 1, 0}));
  EXPECT_EQ(audit_.affected_files, std::vector{inode_});
  EXPECT_TRUE(audit_.damaged_files.empty());
}

TEST_F(AuditTest, ReportsAMissingReplica) {
  const std::string path = LocateCopy(1, chunk_)->path;
  nodes_[1]->Kill();
  ASSERT_OK(Await(nodes_[1]->disk().RemoveFile(path)));
  EXPECT_EQ(CountProblems(/*unchecked_count=*/1), Counts());
  ASSERT_EQ(audit_.findings.unchecked_nodes.size(), 1);
  EXPECT_EQ(audit_.findings.unchecked_nodes[0].node, map_.nodes[1].id);
  EXPECT_TRUE(audit_.affected_files.empty());
  StartNode(1);
  simulator_.RunFor(5s);
  CollectGarbage();
  EXPECT_EQ(CountProblems(), Counts());
}

TEST_F(AuditTest, ReportsACorruptReplicaBesideASilentHolder) {
  DamageCopy(0, chunk_);
  nodes_[1]->Kill();
  EXPECT_EQ(CountProblems(), (Counts{0, 1, 1, 0, 0, 0}));
}

TEST_F(AuditTest, DoesNotCallAChunkLostThatASilentHolderMayHave) {
  DamageCopy(0, chunk_);
  DamageCopy(2, chunk_);
  nodes_[1]->Kill();
  EXPECT_EQ(CountProblems(/*unchecked_count=*/1), (Counts{0, 2, 0, 0, 0, 0}));
  EXPECT_TRUE(audit_.damaged_files.empty());
  EXPECT_EQ(audit_.unreachable_files, std::vector{inode_});
}

TEST_F(AuditTest, NamesEveryDamagedFile) {
  const TestChunks chunks = MakeChunks(kMaxAuditExampleCount + 10, 64);
  std::vector<InodeId> expected;
  // Each chunk has two files, so the files of one page of chunks need several pages.
  for (size_t index = 0; index < 2 * chunks.size(); ++index) {
    const CreateReply created = CreateFile(std::to_string(index));
    expected.push_back(created.entry.target.inode);
    WriteBytes(created.file.handle, 0, chunks[index / 2].bytes.view());
    CloseAndDrain(created.file.handle);
  }
  CollectGarbage();
  for (const EncodedChunk& chunk : chunks) {
    for (size_t index = 0; index < nodes_.size(); ++index) FlipBitOfCopy(index, chunk);
  }
  audit_ = *Await(AuditPool(*router_, true, [](auto /*step*/) {}, {}, /*page_count=*/300));
  EXPECT_EQ(audit_.findings.missing_chunks, chunks.size());
  EXPECT_EQ(audit_.findings.chunk_count, chunks.size() + 1);
  EXPECT_EQ(audit_.findings.CountOmittedProblems(), 4 * chunks.size() - kMaxAuditExampleCount);
  std::ranges::sort(expected);
  EXPECT_EQ(audit_.damaged_files, expected);
}

TEST_F(AuditTest, ReportsExtraReplicas) {
  const ShardId shard = map_.GetMetadataShard(inode_).id;
  Inode inode = Await(router_->Call(shard, InspectInodesRequest{{inode_}}))->inodes.at(0);
  inode.inline_extents.clear();
  PlantValue(shard, MakeKey(metadata::kInodeTag, inode_), EncodeToString(inode));
  PlantIndexEntry(std::nullopt);
  EXPECT_EQ(CountProblems(), (Counts{0, 0, 0, 1, 0, 0}));
}

TEST_F(AuditTest, ReportsAChunkThatIsNotIndexed) {
  for (size_t index = 0; index < nodes_.size(); ++index) DamageCopy(index, chunk_);
  PlantIndexEntry(ChunkIndexEntry{0, 1});
  Counts counts = CountProblems();
  EXPECT_LE(counts[1], nodes_.size());  // A replica may have dropped its damaged copy.
  counts[1] = 0;
  EXPECT_EQ(counts, (Counts{1, 0, 0, 0, 0, 0}));
}

TEST_F(AuditTest, StoresAnUnindexedChunkThatTheContainersHave) {
  PlantIndexEntry(ChunkIndexEntry{0, 1});
  EXPECT_EQ(CountProblems(), (Counts{0, 0, 0, 0, 0, 0}));
}

TEST_F(AuditTest, LeavesAnUnindexedChunkUncheckedWhileANodeCannotSearchItsContainers) {
  for (const size_t index : {0, 1}) DamageCopy(index, chunk_);
  PlantIndexEntry(ChunkIndexEntry{0, 1});
  nodes_[2]->Kill();
  EXPECT_EQ(CountProblems(/*unchecked_count=*/1)[0], 0);
  EXPECT_TRUE(audit_.damaged_files.empty());
  EXPECT_EQ(audit_.unreachable_files, std::vector{inode_});
}

TEST_F(AuditTest, ReportsACorruptReplica) {
  DamageCopy(0, chunk_);
  EXPECT_EQ(CountProblems(), (Counts{0, 1, 1, 0, 0, 0}));
}

TEST_F(AuditTest, NamesTheFileOfALostChunk) {
  for (size_t index = 0; index < nodes_.size(); ++index) DamageCopy(index, chunk_);
  EXPECT_EQ(CountProblems(), (Counts{1, 3, 0, 0, 0, 0}));
  EXPECT_EQ(audit_.damaged_files, std::vector{inode_});
}

TEST_F(AuditTest, ReportsADanglingEntry) {
  PlantEntry(kRootInode, {"dangling", MakeInodeId(999'999, kInodeSlotCount - 1), S_IFREG});
  EXPECT_EQ(CountProblems(), (Counts{0, 0, 0, 0, 0, 1}));
}

TEST_F(AuditTest, ReportsAWrongLinkCount) {
  PlantEntry(kRootInode, {"second", inode_, S_IFREG});
  EXPECT_EQ(CountProblems(), (Counts{0, 0, 0, 0, 0, 1}));
}

TEST_F(AuditTest, ReportsAnUnreachableCycle) {
  const InodeId id = MakeInodeId(999'999, 0);
  PlantValue(map_.GetMetadataShard(id).id, MakeKey(metadata::kInodeTag, id),
             EncodeToString(Inode{.id = id,
                                  .attributes = {.mode = S_IFDIR, .link_count = 3},
                                  .parent = id,
                                  .name = "self"}));
  PlantEntry(id, {"self", id, S_IFDIR});
  EXPECT_EQ(CountProblems(), (Counts{0, 0, 0, 0, 0, 1}));
}

TEST_F(AuditTest, AcceptsAPrepareWithoutBytes) {
  ReferenceChunks(MakeChunks(3));
  EXPECT_EQ(CountProblems(), Counts());
}

// The rows are those of QueueRepairs after a move into a reaped directory.
TEST_F(AuditTest, FileOfAReapedDirectoryIsRecoveredOnlyIntoAPrivateOne) {
  const ShardId shard = map_.GetMetadataShard(kRootInode).id;
  const std::string name = fmt::format("recovered-{}", inode_);
  const metadata::Steps steps{metadata::LinkStep{inode_, 0, kRootInode, name},
                              metadata::EntryStep{kRootInode, name, {}, inode_, S_IFREG}};
  PlantValue(shard, MakeKey(metadata::kEntryTag, kRootInode, GetEntryCookie("file")), std::nullopt);
  PlantValue(shard, MakeKey(metadata::kRepairTag, uint64_t{1}), EncodeToString(steps));
  simulator_.RunFor(30s);
  const auto lookup = [&] { return host_->Lookup(kRootInode, name); };
  const auto entry = Await(host_process_->Submit(lookup));
  EXPECT_FALSE(entry.ok() && entry->target.inode);
  EXPECT_EQ(Await(router_->Call(kControlShard, GetControlStatusRequest{}))->accepted_loss,
            AcceptedLossState::kDamaged);

  ASSERT_OK(Await(AuditPool(*router_, false, [](auto /*step*/) {}, Timestamp{})));
  EXPECT_TRUE(Audit().findings.IsClean());
  const auto get_inode = [&](InodeId id) {
    return Await(router_->Call(shard, GetInodeRequest{{}, id}))->view.inode;
  };
  EXPECT_EQ(get_inode(get_inode(inode_).parent).attributes.mode, S_IFDIR | S_IRWXU);
}

class UnsettledAuditTest : public MountedPoolTest {
 protected:
  UnsettledAuditTest() { StartPoolAndHost({.node_count = 5}); }
};

// The extra voters store the chunks in place of the stopped holder, and no node is marked as slow.
TEST_F(UnsettledAuditTest, CopiesOfExtraVotersAreNoProblemAfterTheRestartOfAHolder) {
  const NodeId holder = GetHolderNodes(map_, map_.chunk_shards.front()).back();
  const auto holder_index = static_cast<size_t>(
      std::ranges::find(map_.nodes, holder, &NodeInfo::id) - map_.nodes.begin());
  simulator_.RunFor(10s);
  nodes_[holder_index]->Kill();
  for (int batch = 0; batch < 4; ++batch) ReferenceAndStore(MakeChunks(500));
  StartNode(holder_index);
  const AuditFindings findings = Audit().findings;
  EXPECT_EQ(findings.over_replicated_chunks, 0);
  EXPECT_EQ(findings.under_replicated_chunks, 0);
  EXPECT_TRUE(findings.IsClean());
  EXPECT_GT(findings.unsettled_chunks, 0);

  CollectGarbage();
  const AuditFindings settled_findings = Audit().findings;
  EXPECT_TRUE(settled_findings.IsClean());
  EXPECT_EQ(settled_findings.unsettled_chunks, 0);
}

}  // namespace
}  // namespace hivefs
