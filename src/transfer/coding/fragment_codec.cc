#include "transfer/coding/fragment_codec.h"

#include <absl/container/inlined_vector.h>
#include <isa-l/erasure_code.h>

#include <algorithm>
#include <array>
#include <cstring>

#include "base/checksum.h"
#include "protocol/chunk_layout.h"

namespace hivefs {
namespace {

using CodingMatrix = std::array<uint8_t, size_t{kMaxFragmentCount} * kMaxFragmentCount>;
using FragmentPointers = absl::InlinedVector<uint8_t*, kMaxFragmentCount>;

constexpr size_t kTableBytesPerCoefficient = 32;

size_t GetFragmentSize(size_t stored_size, size_t data_count) {
  return (stored_size + data_count - 1) / data_count;
}

// ISA-L only reads its sources, although its parameters are not const.
uint8_t* ToFragmentPointer(const char* bytes) {
  return reinterpret_cast<uint8_t*>(const_cast<char*>(bytes));
}

// Row i has the `data_count` coefficients of fragment i, and does not depend on the row count.
const CodingMatrix& GetGeneratorMatrix(size_t data_count) {
  static const auto kMatrices = [] {
    std::array<CodingMatrix, kMaxFragmentCount> matrices{};
    for (uint32_t count = 1; count < kMaxFragmentCount; ++count)
      gf_gen_cauchy1_matrix(matrices[count].data(), kMaxFragmentCount, static_cast<int>(count));
    return matrices;
  }();
  return kMatrices[data_count];
}

// Sets each of `targets` to the sum of `sources`, weighted by its row of `coefficients`.
void MultiplyFragments(const uint8_t* coefficients, FragmentPointers& sources,
                       FragmentPointers& targets, size_t fragment_size) {
  if (targets.empty()) return;
  std::array<uint8_t, kTableBytesPerCoefficient * sizeof(CodingMatrix)> tables;
  const auto source_count = static_cast<int>(sources.size());
  const auto target_count = static_cast<int>(targets.size());
  ec_init_tables(source_count, target_count, const_cast<uint8_t*>(coefficients), tables.data());
  ec_encode_data(static_cast<int>(fragment_size), source_count, target_count, tables.data(),
                 sources.data(), targets.data());
}

// Writes each data fragment that `fragments` lack to its offset in `output`.
void RebuildDataFragments(std::span<const EncodedChunk* const> fragments, char* output) {
  const size_t data_count = fragments.size();
  const size_t fragment_size = fragments.front()->bytes.size();
  CodingMatrix rows;
  FragmentPointers sources;
  uint32_t present_indexes = 0;
  for (const EncodedChunk* fragment : fragments) {
    const size_t index = fragment->fragment.value_or(FragmentId()).index;
    std::copy_n(&GetGeneratorMatrix(data_count)[index * data_count], data_count,
                &rows[sources.size() * data_count]);
    sources.push_back(ToFragmentPointer(fragment->bytes.data()));
    present_indexes |= 1U << index;
  }
  if (present_indexes == (1U << data_count) - 1) return;
  CodingMatrix inverse;
  const int error = gf_invert_matrix(rows.data(), inverse.data(), static_cast<int>(data_count));
  HIVEFS_CHECK(error == 0, "the fragment indexes {:#b} are not distinct", present_indexes);
  FragmentPointers targets;
  for (uint32_t index = 0; index < data_count; ++index) {
    if (HasPosition(present_indexes, index)) continue;
    std::copy_n(&inverse[index * data_count], data_count, &rows[targets.size() * data_count]);
    targets.push_back(ToFragmentPointer(output + (index * fragment_size)));
  }
  MultiplyFragments(rows.data(), sources, targets, fragment_size);
}

}  // namespace

ChunkEncoding ComputeEncoding(const EncodedChunk& copy) {
  return {.compression = copy.compression,
          .stored_size = static_cast<uint32_t>(copy.bytes.size()),
          .checksum = ComputeCrc32c(copy.bytes.view())};
}

std::vector<EncodedChunk> EncodeFragments(ErasureCode code, const EncodedChunk& copy,
                                          const ChunkEncoding& encoding) {
  HIVEFS_CHECK(!copy.bytes.empty() && code.GetFragmentCount() <= kMaxFragmentCount);
  const size_t fragment_size = GetFragmentSize(copy.bytes.size(), code.data_count);
  const size_t shared_count = copy.bytes.size() / fragment_size;
  // The padded data fragments, and the parity.
  const MutableBuffer tail((code.GetFragmentCount() - shared_count) * fragment_size);
  const size_t copied_size =
      copy.bytes.view().copy(tail.data(), fragment_size, shared_count * fragment_size);
  std::memset(tail.data() + copied_size, 0, (code.data_count * fragment_size) - copy.bytes.size());

  std::vector<EncodedChunk> fragments;
  fragments.reserve(code.GetFragmentCount());
  FragmentPointers sources;
  FragmentPointers targets;
  for (size_t index = 0; index < code.GetFragmentCount(); ++index) {
    Buffer bytes = index < shared_count
                       ? copy.bytes.Slice(index * fragment_size, fragment_size)
                       : tail.Share((index - shared_count) * fragment_size, fragment_size);
    (index < code.data_count ? sources : targets).push_back(ToFragmentPointer(bytes.data()));
    fragments.push_back({.descriptor = copy.descriptor,
                         .compression = copy.compression,
                         .bytes = std::move(bytes),
                         .fragment = FragmentId{encoding, static_cast<uint8_t>(code.data_count),
                                                static_cast<uint8_t>(index)}});
  }
  MultiplyFragments(&GetGeneratorMatrix(code.data_count)[sources.size() * sources.size()], sources,
                    targets, fragment_size);
  return fragments;
}

Status CheckParity(std::span<const EncodedChunk> fragments) {
  const size_t data_count = fragments.front().fragment.value_or(FragmentId()).data_count;
  const size_t parity_count = fragments.size() - data_count;
  const size_t fragment_size = fragments.front().bytes.size();
  absl::InlinedVector<const EncodedChunk*, kMaxFragmentCount> sources;
  for (const EncodedChunk& fragment : fragments.last(data_count)) sources.push_back(&fragment);
  const MutableBuffer rebuilt(parity_count * fragment_size);
  RebuildDataFragments(sources, rebuilt.data());
  for (size_t index = 0; index < parity_count; ++index) {
    if (rebuilt.Share(index * fragment_size, fragment_size) == fragments[index].bytes) continue;
    return MakeError(ErrorCode::kCorruption, "the new parity of chunk {} does not decode",
                     fragments.front().descriptor.hash.ToHex());
  }
  return {};
}

bool IsWellFormedFragment(const EncodedChunk& record) {
  if (!record.fragment) return false;
  const auto& [encoding, data_count, index] = *record.fragment;
  return data_count > 0 && data_count < kMaxFragmentCount && index < kMaxFragmentCount &&
         encoding.stored_size > 0 && encoding.stored_size <= kMaxChunkSize &&
         record.bytes.size() == GetFragmentSize(encoding.stored_size, data_count);
}

EncodedChunk JoinFragments(std::span<const EncodedChunk* const> fragments) {
  const EncodedChunk& first = *fragments.front();
  const size_t fragment_size = first.bytes.size();
  const MutableBuffer output(fragments.size() * fragment_size);
  for (const EncodedChunk* fragment : fragments) {
    const size_t index = fragment->fragment.value_or(FragmentId()).index;
    if (index < fragments.size())
      fragment->bytes.view().copy(output.data() + (index * fragment_size), fragment_size);
  }
  RebuildDataFragments(fragments, output.data());
  const ChunkEncoding encoding = first.fragment.value_or(FragmentId()).encoding;
  return {.descriptor = first.descriptor,
          .compression = encoding.compression,
          .bytes = output.Share(0, encoding.stored_size)};
}

}  // namespace hivefs
