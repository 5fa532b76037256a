#include "base/codec.h"

#include <absl/strings/escaping.h>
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

TEST(CodecTest, MatchesTheGoldenBytesOfEveryType) {
  NewSchema sample = MakeSample();
  sample.payload = Buffer::FromString("p");
  EXPECT_EQ(absl::BytesToHexString(EncodeToString(sample)),
            "07010909ffffffffffffffffff01"
            "03010201ffffffff0f0102036100620000"
            "010178000000000000e03f"
            "0102030000000000000000000000000000000000000000000000000000000000"
            "0170");
  EXPECT_EQ(absl::BytesToHexString(
                EncodeToString(std::pair(Status(), Status(ErrorCode::kErrno, "m", 300)))),
            "0001ac02016d");
}

struct ExtendedSchema {
  std::optional<int32_t> delta;
  InodeId inode;
  Extension<uint64_t> limit;
  Extension<std::vector<std::string>> names;
};

TEST(CodecTest, AbsentExtensionsLeaveTheEncodingUnchanged) {
  EXPECT_EQ(EncodeToString(ExtendedSchema{1, InodeId{2}}),
            EncodeToString(OldSchema{1, InodeId{2}}));
}

TEST(CodecTest, SkipsUnknownExtensionsOnlyInMessages) {
  const ExtendedSchema element{1, InodeId{2}, {}, std::vector<std::string>{"a"}};
  const Buffer bytes = EncodeToBuffer(std::vector{element, element});
  EXPECT_EQ(absl::BytesToHexString(EncodeToString(element)), "040102020003010161");
  EXPECT_EQ(*DecodeMessage<std::vector<OldSchema>>(bytes),
            std::vector(2, OldSchema{1, InodeId{2}}));
  EXPECT_FALSE(Decode<std::vector<OldSchema>>(bytes).ok());
  const ExtendedSchema decoded = Decode<std::vector<ExtendedSchema>>(bytes)->at(1);
  EXPECT_FALSE(decoded.limit.has_value());
  EXPECT_EQ(*decoded.names, *element.names);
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

TEST(CodecTest, VarintsOfEveryLengthAreLeb128) {
  for (int shift = 0; shift < 64; ++shift) {
    for (const uint64_t pattern : {uint64_t{1} << 63, uint64_t{0x9e3779b97f4a7c15}, UINT64_MAX}) {
      const uint64_t value = pattern >> shift;
      std::string expected;
      for (uint64_t rest = value; rest > 0; rest >>= 7)
        expected += static_cast<char>(rest < 0x80 ? rest : rest | 0x80);
      EXPECT_EQ(EncodeToString(value), expected);
      EXPECT_EQ(*Decode<uint64_t>(expected), value);
      EXPECT_FALSE(Decode<uint64_t>(expected.substr(0, expected.size() - 1)).ok());
      // The decoder reads whole words unless the input ends.
      const std::pair followed(value, UINT64_MAX);
      EXPECT_EQ((*Decode<std::pair<uint64_t, uint64_t>>(EncodeToString(followed))), followed);
    }
  }
}

TEST(CodecTest, RejectsOutOfRangeValues) {
  EXPECT_FALSE(Decode<uint8_t>(EncodeToString(256U)).ok());
  EXPECT_FALSE(Decode<std::vector<NewSchema>>(EncodeToString(UINT64_MAX)).ok());
}

TEST(CodecTest, RejectsAValueWithoutAnEnumerator) {
  enum class Sparse : uint8_t { k1 = 1, k3 = 3 };
  for (uint32_t value = 0; value < 300; ++value)
    EXPECT_EQ(Decode<Sparse>(EncodeToString(value)).ok(), value == 1 || value == 3) << value;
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
