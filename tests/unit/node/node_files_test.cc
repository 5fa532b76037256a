#include "node/node_files.h"

#include <gtest/gtest.h>

#include "control/pool_layout.h"

namespace hivefs {
namespace {

TEST(NodeFilesTest, ShardMapRoundTripsAndEveryChangedByteIsDetected) {
  const ShardMap map =
      *CreateInitialShardMap({PoolId{7}, {{NodeId{1}, "n1", "n1:7400", "rack"}}, 1});
  const std::string content = EncodeShardMapFile(map);
  EXPECT_TRUE(*DecodeShardMapFile(content) == map);
  for (size_t offset = 0; offset < content.size(); ++offset) {
    std::string damaged_content = content;
    ++damaged_content[offset];
    EXPECT_FALSE(DecodeShardMapFile(damaged_content).ok()) << offset;
    EXPECT_FALSE(DecodeShardMapFile(content.substr(0, offset)).ok()) << offset;
  }
}

TEST(NodeFilesTest, OlderOrNewerVersionIsNotReportedAsCorruption) {
  std::string content = EncodeStampFile({PoolId{7}, NodeId{2}, 0}, kNewestLevel);
  EXPECT_EQ(DecodeStampFile(content)->node, NodeId{2});
  for (const int version : {1, content[11] + 1}) {
    content[11] = static_cast<char>(version);
    EXPECT_EQ(DecodeStampFile(content).status().code(), ErrorCode::kUnsupportedVersion);
  }
}

}  // namespace
}  // namespace hivefs
