#include "base/codec.h"

#include <gtest/gtest.h>

#include "base/checksum.h"
#include "base/key.h"

namespace hivefs {
namespace {

struct OldSchema {
  std::optional<int32_t> delta;
  InodeId inode;
  bool operator==(const OldSchema&) const = default;
};

struct NewSchema {
  std::optional<int32_t> delta;
  InodeId inode;
  uint64_t limit = 7;
  std::vector<std::variant<std::monostate, OldSchema, std::string>> elements;
  std::map<std::string, double> ratios;
  ChunkHash hash;
  Buffer payload;
  bool operator==(const NewSchema&) const = default;
};

NewSchema MakeSample() {
  return {-5,
          InodeId{9},
          UINT64_MAX,
          {OldSchema{INT32_MIN, InodeId{1}}, std::string("a\0b", 3), std::monostate{}},
          {{"x", 0.5}},
          ChunkHash{{1, 2, 3}},
          Buffer::FromString(std::string(5000, 'p'))};
}

TEST(CodecTest, RoundTripsEveryType) {
  EXPECT_EQ(*Decode<NewSchema>(EncodeToString(MakeSample())), MakeSample());
}

TEST(CodecTest, SharesLargeBuffers) {
  const NewSchema sample = MakeSample();
  const BufferList segments = EncodeToBuffers(sample);
  EXPECT_EQ(segments.back().data(), sample.payload.data());
  const Buffer joined = JoinBuffers(segments);
  EXPECT_EQ(Decode<NewSchema>(joined)->payload.data(), joined.data() + joined.size() - 5000);
}

TEST(CodecTest, DefaultsAbsentFieldsAndRejectsUnknownFields) {
  EXPECT_EQ(Decode<NewSchema>(EncodeToString(OldSchema{}))->limit, 7U);
  EXPECT_EQ(Decode<OldSchema>(EncodeToString(MakeSample())).status().code(),
            ErrorCode::kCorruption);
}

TEST(CodecTest, RejectsEveryTruncationAndTrailingBytes) {
  const std::string encoded = EncodeToString(MakeSample());
  for (size_t length = 0; length < encoded.size(); ++length) {
    EXPECT_FALSE(Decode<NewSchema>(encoded.substr(0, length)).ok()) << length;
  }
  EXPECT_FALSE(Decode<NewSchema>(encoded + "x").ok());
}

TEST(CodecTest, RejectsOutOfRangeValues) {
  EXPECT_FALSE(Decode<uint8_t>(EncodeToString(256U)).ok());
  EXPECT_FALSE(Decode<std::vector<NewSchema>>(EncodeToString(UINT64_MAX)).ok());
}

TEST(ChecksumTest, MatchesTheCrc32cCheckValue) {
  EXPECT_EQ(ComputeCrc32c("6789", ComputeCrc32c("12345")), 0xe3069283U);
}

TEST(KeyTest, PreservesOrder) {
  EXPECT_LT(MakeKey('a', InodeId{255}), MakeKey('a', InodeId{256}));
  EXPECT_EQ(ParseKeyPart<uint64_t>(MakeKey('a', InodeId{256}), 1), 256U);
  EXPECT_EQ(GetPrefixEnd("a\xff"), "b");
}

}  // namespace
}  // namespace hivefs
