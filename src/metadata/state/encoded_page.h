#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>
#include <span>
#include <string>

#include "metadata/state/schema.h"

namespace hivefs::metadata {

// An index of the runs in the encoding of an ExtentPage. A small overwrite changes two or three of
// them, and decoding and encoding all others would be a quarter of its cost on the nodes.
class EncodedExtentPage {
 public:
  // Returns nullopt unless each run of the page `bytes` has one extent. `bytes` must stay valid.
  static std::optional<EncodedExtentPage> Parse(std::string_view bytes);

  size_t GetExtentCount() const { return run_offsets_.size() - 1; }
  Extent DecodeExtent(size_t index) const;
  // Returns the number of extents that start before the file offset `offset`.
  size_t CountExtentsBefore(uint64_t offset) const;
  // Returns the encoding of the page with `runs` in place of the extents [begin_index, end_index).
  std::string ReplaceExtents(size_t begin_index, size_t end_index,
                             std::span<const ExtentRun> runs) const;

 private:
  std::string_view bytes_;
  absl::InlinedVector<uint32_t, 65> run_offsets_;  // The last is the size of `bytes_`.
};

}  // namespace hivefs::metadata
