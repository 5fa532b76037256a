#include "transfer/coding/fragment_codec.h"

#include <absl/strings/escaping.h>
#include <gmock/gmock.h>

#include <bit>

#include "chunk_store/container_format.h"
#include "chunking/hash.h"
#include "protocol/chunk_layout.h"
#include "simulation/simulation_test.h"
#include "transfer/coding/record_decoder.h"

namespace hivefs {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

EncodedChunk MakeWholeChunk(std::string bytes) {
  const ChunkDescriptor descriptor{ComputeChunkHash(bytes), static_cast<uint32_t>(bytes.size())};
  return {.descriptor = descriptor, .bytes = Buffer::FromString(std::move(bytes))};
}

std::vector<EncodedChunk> MakeFragments(ErasureCode code, const EncodedChunk& chunk) {
  return EncodeFragments(code, chunk, ComputeEncoding(chunk));
}

void FlipFirstBit(EncodedChunk& record) {
  std::string bytes(record.bytes.view());
  bytes[0] ^= 1;
  record.bytes = Buffer::FromString(std::move(bytes));
}

// The vectors are from docs/development/formats/fragments.md, computed without ISA-L.
TEST(FragmentCodecTest, MatchesTheTestVectors) {
  const auto encode_as_hex = [](ErasureCode code) {
    std::vector<std::string> fragments;
    for (const EncodedChunk& fragment : MakeFragments(code, MakeWholeChunk("hivefs erasure code")))
      fragments.push_back(absl::BytesToHexString(std::string(fragment.bytes.view())));
    return fragments;
  };
  EXPECT_THAT(encode_as_hex({2, 1}),
              ElementsAre("68697665667320657261", "7375726520636f646500", "ee62159fd896356b1abe"));
  EXPECT_THAT(encode_as_hex({4, 2}), ElementsAre("6869766566", "7320657261", "7375726520",
                                                 "636f646500", "66afc3cc20", "32f17ef09f"));
  EXPECT_THAT(encode_as_hex({6, 2}), ElementsAre("68697665", "66732065", "72617375", "72652063",
                                                 "6f646500", "00000000", "12d90ccd", "7ad4c611"));
}

// ISA-L uses vector instructions only for longer fragments.
TEST(FragmentCodecTest, LongFragmentsRepeatTheTestVector) {
  std::string bytes;
  for (const char byte : std::string("hssc")) bytes.append(1001, byte);
  const std::vector<EncodedChunk> fragments = MakeFragments({4, 2}, MakeWholeChunk(bytes));
  EXPECT_EQ(fragments[4].bytes.view(), std::string(1001, '\x66'));
  EXPECT_EQ(fragments[5].bytes.view(), std::string(1001, '\x32'));
}

using RecordDecoderTest = SimulationTest;

TEST_F(RecordDecoderTest, DecodesFromAnyDataCountFragmentsAndNoFewer) {
  for (const ErasureCode code : {ErasureCode{2, 1}, {3, 2}, {4, 2}, {6, 2}, {8, 3}, {12, 4}}) {
    for (const size_t size : {1, 2048, 2049, 5003}) {
      const EncodedChunk chunk = MakeWholeChunk(random_.GenerateBytes(size));
      const std::vector<EncodedChunk> fragments = MakeFragments(code, chunk);
      EXPECT_OK(CheckParity(fragments));
      for (uint32_t subset = 0; subset < 1U << fragments.size(); ++subset) {
        if (std::cmp_not_equal(std::popcount(subset), code.data_count)) continue;
        std::vector<EncodedChunk> records;
        for (uint32_t index = 0; index < fragments.size(); ++index) {
          if (HasPosition(subset, index)) records.insert(records.begin(), fragments[index]);
        }
        ASSERT_TRUE(DecodeRecords(records).value_or(FetchedChunk()).bytes == chunk.bytes);
        records.front() = records.back();  // Two equal fragments count once.
        ASSERT_FALSE(HasEnoughRecords(records));
      }
    }
  }
}

TEST_F(RecordDecoderTest, FindsTheIntactSubsetAndRebuildsEachFragment) {
  const EncodedChunk chunk = MakeWholeChunk(random_.GenerateBytes(kMaxChunkSize));
  const std::vector<EncodedChunk> fragments = MakeFragments({4, 2}, chunk);
  std::vector<EncodedChunk> records = fragments;
  FlipFirstBit(records[0]);
  FlipFirstBit(records[4]);
  EXPECT_EQ(CheckParity(records).code(), ErrorCode::kCorruption);
  for (const EncodedChunk& fragment : fragments) {
    const auto rebuilt = RebuildFragment({4, 2}, records, fragment.fragment.value_or(FragmentId()));
    EXPECT_TRUE(rebuilt.value_or(FetchedChunk()).encoded.bytes == fragment.bytes);
  }
  FlipFirstBit(records[2]);
  EXPECT_FALSE(DecodeRecords(records));
}

TEST_F(RecordDecoderTest, JoinsOnlyFragmentsOfOneEncoding) {
  const EncodedChunk plain = MakeWholeChunk(random_.GenerateBytes(4096) + std::string(8192, 'a'));
  const CompressedBytes frame = CompressChunk(plain.bytes);
  ASSERT_EQ(frame.compression, Compression::kZstd);
  const auto old_fragments = MakeFragments({4, 2}, plain);
  const auto fragments = MakeFragments({4, 2}, {plain.descriptor, frame.compression, frame.bytes});
  std::vector records{old_fragments[0], old_fragments[1], fragments[2], fragments[3], fragments[4]};
  EXPECT_FALSE(HasEnoughRecords(records));
  records.push_back(fragments[5]);
  EXPECT_TRUE(DecodeRecords(records).value_or(FetchedChunk()).bytes == plain.bytes);
  EXPECT_FALSE(RebuildFragment({4, 2}, records, old_fragments[2].fragment.value_or(FragmentId())));
}

TEST_F(RecordDecoderTest, IgnoresMalformedFragments) {
  const auto fragments = MakeFragments({2, 1}, MakeWholeChunk(random_.GenerateBytes(4096)));
  const ChunkEncoding encoding = fragments[0].fragment.value_or(FragmentId()).encoding;
  for (const FragmentId id : {FragmentId{encoding, 0, 0},
                              {encoding, 2, 200},
                              {encoding, 200, 0},
                              {encoding, 1, 0},
                              {{.stored_size = UINT32_MAX}, 2, 0}}) {
    std::vector records{fragments[0], fragments[1]};
    records[0].fragment = id;
    EXPECT_FALSE(DecodeRecords(records));
  }
}

TEST_F(RecordDecoderTest, ContainerGroupKeepsFragmentIdsBesideWholeCopies) {
  const EncodedChunk chunk = MakeWholeChunk(random_.GenerateBytes(5000));
  const std::vector<ContainerRecord> records{
      {.chunk = chunk}, {.log_index = kBatchIdFlag | 7, .chunk = MakeFragments({4, 2}, chunk)[5]}};
  const GroupPosition position{ContainerId{1}, 0};
  const EncodedRecordGroup group = EncodeRecordGroup(position, records);
  const Buffer bytes = JoinBuffers(group.buffers);
  const DecodedRecordGroup decoded = TakeValue(DecodeRecordGroup(position, bytes.view()));
  ASSERT_EQ(decoded.records.size(), records.size());
  for (size_t index = 0; index < records.size(); ++index) {
    const ChunkLocation& location = decoded.records[index].location;
    EXPECT_EQ(location, group.locations[index]);
    EXPECT_EQ(location.fragment, records[index].chunk.fragment);
    EXPECT_EQ(decoded.records[index].log_index, records[index].log_index);
    EXPECT_TRUE(bytes.Slice(location.offset, location.stored_size) == records[index].chunk.bytes);
    EXPECT_TRUE(MatchesRecordHeader(bytes.view().substr(location.offset - location.header_distance),
                                    chunk.descriptor.hash, location));
  }
}

TEST(ChunkLayoutTest, ExactlyOneAskedPositionSendsItsCopy) {
  const ErasureCode code{4, 2};
  ChunkHash hash;
  for (uint32_t masks = 0; masks < 1U << 12; ++masks) {
    const ChunkLayout layout{.copy_positions = masks >> 6};
    const uint32_t avoided_positions = masks % 64;
    if (std::popcount(layout.copy_positions) != 3 || std::popcount(avoided_positions) > 2) continue;
    ++hash.bytes.back();
    const uint32_t asked_positions = SelectReadPositions(code, hash, avoided_positions);
    ASSERT_EQ(std::popcount(asked_positions & ~avoided_positions), 4);
    int sender_count = 0;
    for (uint32_t position = 0; position < 6; ++position) {
      if (HasPosition(asked_positions & layout.copy_positions, position) &&
          !HasEarlierCopy(code, hash, layout, avoided_positions, position)) {
        ++sender_count;
      }
    }
    ASSERT_EQ(sender_count, 1);
  }
}

TEST(ChunkLayoutTest, ParsesOnlyCodesThatKeepTheirMajority) {
  EXPECT_EQ(TakeValue(ParseErasureCode("4+2")), (ErasureCode{4, 2}));
  EXPECT_EQ(TakeValue(ParseErasureCode("12 + 4")), (ErasureCode{12, 4}));
  for (const char* text : {"", "4", "4+", "4++2", "4+2+1", "-4+2", "four+two", "4294967296+2"})
    EXPECT_THAT(ParseErasureCode(text).status().message(), HasSubstr("expected K+M"));
  for (const char* text : {"4+0", "2+2", "1+1", "6+5", "15+2", "4294967295+2"})
    EXPECT_THAT(ParseErasureCode(text).status().message(), HasSubstr("K greater than M"));
}

}  // namespace
}  // namespace hivefs
