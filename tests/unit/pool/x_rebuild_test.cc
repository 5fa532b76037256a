#include "protocol/chunk_admin.h"
#include "unit/control/placement_fixture.h"
#include "unit/pool/saturated_pool_fixture.h"

namespace hivefs {
namespace {
int XEnv(const char* n, int d) { return getenv(n) ? atoi(getenv(n)) : d; }
class XRebuild : public SaturatedPoolTest {
 protected:
  XRebuild()
      : SaturatedPoolTest(
            {.node_count = 24,
             .rack_count = (uint32_t)XEnv("X_RACKS", 0),
             .host_count = 4,
             .erasure_code = XEnv("X_CODED", 0) ? std::optional(ErasureCode{4, 2}) : std::nullopt,
             .chunk_shard_count = 768,
             .node = {.data_directories = {"/data"},
                      .repair_bytes_per_second = XEnv("X_REPAIR", 512 * 1024) * kKiB,
                      .control = {.gc_interval = 1000h,
                                  .dead_node_timeout = 5s,
                                  .shard_split_bytes = 0}},
             .host = {.journal_path = "/journal", .journal_size = 64 * kMiB}}) {}
};
TEST_F(XRebuild, Run) {
  simulator_.RunFor(3s);
  StartWriters(5ms);
  while (CountUploadedBytes() < XEnv("X_MIB", 600) * kMiB) simulator_.RunFor(50ms);
  is_stopped_ = true;
  simulator_.RunFor(6s);
  if (XEnv("X_LINK", 0)) SetNodeRates(XEnv("X_LINK", 0) * kKiB);
  auto& victim = cluster_.nodes()[XEnv("X_VICTIM", 7)];
  victim.process().Kill();
  const NodeId id = victim.GetInfo().id;
  std::optional<TimePoint> start;
  for (int i = 0; i < 600; ++i) {
    simulator_.RunFor(500ms);
    if (!start) {
      auto map = Await(cluster_.router().GetEndpoint().Call(cluster_.nodes()[0].GetInfo().address,
                                                            ShardId{}, GetShardMapRequest{}));
      if (CountMovingShards(*map) > 0) start = GetTime();
      continue;
    }
    auto map = Await(cluster_.router().GetEndpoint().Call(cluster_.nodes()[0].GetInfo().address,
                                                          ShardId{}, GetShardMapRequest{}));
    if (std::ranges::none_of(map->chunk_shards, [&](auto& s) { return s.HasReplicaOn(id); })) break;
  }
  fmt::print("REBUILD {:.1f}\n", (GetTime() - *start) / 1.0s);
}
class XLoad : public SaturatedPoolTest {
 protected:
  XLoad()
      : SaturatedPoolTest({.node_count = 24,
                           .host_count = 24,
                           .chunk_shard_count = 768,
                           .node = {.data_directories = {"/data"},
                                    .memory_bytes = XEnv("X_MEM", 16) * kMiB,
                                    .control = {.gc_interval = 1000h, .shard_split_bytes = 0}},
                           .host = {.journal_path = "/journal", .journal_size = 16 * kMiB}}) {}
};
TEST_F(XLoad, Run) {
  simulator_.RunFor(3s + XEnv("X_VICTIM", 7) * 37ms);
  SetNodeRates(6 * kMiB);
  StartWriters();
  MeasureRate(3s);
  const double before = MeasureRate(5s);
  auto& victim = cluster_.nodes()[XEnv("X_VICTIM", 7)];
  if (XEnv("X_SLOW", 0))
    simulator_.fabric().LimitTransferRate(victim.name(), 6 * kMiB / XEnv("X_SLOW", 0));
  else
    victim.process().Kill();
  const double a = MeasureRate(6s);
  const auto sent = simulator_.fabric().sent_bytes();
  const double b = MeasureRate(14s);
  const double amp = (simulator_.fabric().sent_bytes() - sent) / (14 * b);
  const auto st = GetPoolStatus();
  uint64_t rep = 0, slow = 0;
  for (auto& [id, r] : st.reports) rep += r.SumChunkShards(&ChunkShardStatistics::repair_count);
  for (auto& n : st.map.nodes) slow += n.is_slow;
  fmt::print("REBUILD amp {:.2f} repairs {} slow {} ", amp, rep, slow);
  fmt::print("REBUILD before {:.1f} first {:.1f} then {:.1f}\n", before / kMiB, a / kMiB, b / kMiB);
}
TEST(XStatic, Run) {
  for (auto [n, racks, shards, coded] : {std::tuple{24, 0, 768, 0},
                                         {24, 4, 768, 0},
                                         {24, 3, 768, 0},
                                         {24, 5, 1024, 0},
                                         {24, 0, 768, 1},
                                         {24, 4, 768, 1},
                                         {12, 0, 384, 0},
                                         {6, 3, 72, 0},
                                         {100, 10, 3200, 0}})
    for (const char* s : {"0", "1", "2", "3", "4", "6"}) {
      setenv("X_SETS", s, 1);
      PoolLayout layout = CreateLayout(n, racks);
      layout.chunk_shard_count = shards;
      if (coded) layout.erasure_code = ErasureCode{4, 2};
      const ShardMap map = *CreateInitialShardMap(layout);
      std::map<NodeId, std::map<NodeId, int>> shared;
      std::map<NodeId, std::set<NodeId>> followers;
      for (auto& shard : map.chunk_shards)
        for (NodeId a : GetHolderNodes(map, shard))
          for (NodeId b : GetHolderNodes(map, shard))
            if (a != b) {
              ++shared[a][b];
              if (a == shard.nodes[0]) followers[a].insert(b);
            }
      double mx = 0, peers = 0, f = 0;
      for (auto& [a, m] : shared) {
        int x = 0;
        for (auto& [b, c] : m) x = std::max(x, c);
        mx += x;
        peers += m.size();
        f += followers[a].size();
      }
      fmt::print(
          "n{} racks{} shards{} coded{} sets{}: followers {:.1f} peers {:.1f} mean max shared "
          "{:.1f}\n",
          n, racks, shards, coded, s, f / n, peers / n, mx / n);
    }
}
}  // namespace
}  // namespace hivefs
