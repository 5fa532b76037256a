#include "transfer/coding/record_decoder.h"

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <algorithm>
#include <bit>

#include "protocol/chunk_layout.h"
#include "transfer/chunk_verification.h"
#include "transfer/coding/fragment_codec.h"

namespace hivefs {
namespace {

using FragmentSet = absl::InlinedVector<const EncodedChunk*, kMaxFragmentCount>;

FragmentId GetFragmentId(const EncodedChunk& record) {
  return record.fragment.value_or(FragmentId());
}

bool CanJoinFragments(const EncodedChunk& left, const EncodedChunk& right) {
  return IsWellFormedFragment(left) && IsWellFormedFragment(right) &&
         GetFragmentId(left).encoding == GetFragmentId(right).encoding &&
         GetFragmentId(left).data_count == GetFragmentId(right).data_count;
}

// Calls `visit` with the fragments of each encoding that has enough distinct ones, in index order,
// until it returns true.
bool VisitFragmentSets(std::span<const EncodedChunk> records,
                       absl::FunctionRef<bool(const FragmentSet&)> visit) {
  for (auto first = records.begin(); first != records.end(); ++first) {
    const auto can_join = [&](const EncodedChunk& other) {
      return CanJoinFragments(*first, other);
    };
    if (std::find_if(records.begin(), first + 1, can_join) != first) continue;
    FragmentSet fragments;
    uint32_t indexes = 0;
    for (const EncodedChunk& record : std::span(first, records.end())) {
      if (!can_join(record)) continue;
      fragments.push_back(&record);
      indexes |= 1U << GetFragmentId(record).index;
    }
    if (std::popcount(indexes) < GetFragmentId(*first).data_count) continue;
    std::ranges::sort(fragments, {},
                      [](const EncodedChunk* record) { return GetFragmentId(*record).index; });
    if (visit(fragments)) return true;
  }
  return false;
}

std::optional<FetchedChunk> VerifyWholeChunk(EncodedChunk copy) {
  Result<Buffer> bytes = VerifyChunk(copy);
  if (!bytes.ok()) return std::nullopt;
  return FetchedChunk{std::move(copy), *std::move(bytes)};
}

// Tries each way to complete `subset` from `candidates`, which are sorted by index. The first has
// the fewest parity fragments.
std::optional<FetchedChunk> DecodeAnySubset(std::span<const EncodedChunk* const> candidates,
                                            FragmentSet& subset) {
  if (!subset.empty() && subset.size() == GetFragmentId(*subset.front()).data_count)
    return VerifyWholeChunk(JoinFragments(subset));
  for (size_t index = 0; index < candidates.size(); ++index) {
    if (!subset.empty() && subset.back()->fragment == candidates[index]->fragment) continue;
    subset.push_back(candidates[index]);
    if (auto chunk = DecodeAnySubset(candidates.subspan(index + 1), subset)) return chunk;
    subset.pop_back();
  }
  return std::nullopt;
}

}  // namespace

bool HasEnoughRecords(std::span<const EncodedChunk> records,
                      const Extension<FragmentId>& required_fragment) {
  const auto is_sufficient = [&](const EncodedChunk& record) {
    return !record.fragment || record.fragment == required_fragment;
  };
  return std::ranges::any_of(records, is_sufficient) ||
         VisitFragmentSets(records, [](const FragmentSet& /*fragments*/) { return true; });
}

std::optional<FetchedChunk> DecodeRecords(std::span<const EncodedChunk> records,
                                          const std::optional<ChunkEncoding>& encoding) {
  for (const EncodedChunk& record : records) {
    if (record.fragment || (encoding && ComputeEncoding(record) != encoding)) continue;
    if (auto chunk = VerifyWholeChunk(record)) return chunk;
  }
  std::optional<FetchedChunk> chunk;
  VisitFragmentSets(records, [&](const FragmentSet& fragments) {
    if (encoding && GetFragmentId(*fragments.front()).encoding != encoding) return false;
    FragmentSet subset;
    chunk = DecodeAnySubset(fragments, subset);
    return chunk.has_value();
  });
  return chunk;
}

std::optional<FetchedChunk> RebuildFragment(ErasureCode code, std::span<const EncodedChunk> records,
                                            const FragmentId& fragment) {
  if (const std::optional<FetchedChunk> chunk = DecodeRecords(records, fragment.encoding)) {
    // A change in a compressed frame can leave its content intact.
    if (ComputeEncoding(chunk->encoded) == fragment.encoding)
      return FetchedChunk{EncodeFragments(code, chunk->encoded, fragment.encoding)[fragment.index]};
  }
  for (const EncodedChunk& record : records) {
    if (record.fragment == fragment && IsWellFormedFragment(record)) return FetchedChunk{record};
  }
  return std::nullopt;
}

}  // namespace hivefs
