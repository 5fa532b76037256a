#pragma once

// The binary encoding of messages, log entries and stored values.
//
//   unsigned integer, enum, bool, Id  LEB128 varint
//   signed integer                    zigzag varint
//   double, ChunkHash                 8 or 32 raw bytes
//   std::string, Buffer               length, bytes
//   std::vector, std::map             element count, elements
//   std::optional                     0, or 1 and the value
//   std::variant                      alternative index, value
//   std::pair                         both values
//   Status                            code; for an error also detail and message
//   Extension                         length, encoded value; length 0 if absent
//   any other aggregate               field count, fields in declaration order
//
// Declaration order is therefore the format. Absent trailing fields keep their default values. See
// docs/development/formats/evolution.md for the changes that are allowed.

#include <algorithm>
#include <array>
#include <concepts>
#include <cstring>
#include <limits>
#include <map>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/buffer.h"
#include "base/fields.h"
#include "base/ids.h"
#include "base/schema.h"
#include "base/status.h"

namespace hivefs {

// A field that is appended to a type of the current wire version. Programs that do not know it can
// skip it, and while it is absent, the struct's encoding is the same as without it.
template <typename T>
struct Extension : std::optional<T> {
  using std::optional<T>::optional;

  // The operators of std::optional are ambiguous for two objects of a derived type.
  template <std::same_as<Extension> Other>
  bool operator==(const Other& other) const {
    return this->has_value() == other.has_value() && (!other.has_value() || **this == *other);
  }
};

// What a Decoder does with an Extension that it does not know and that has a value. Replicas would
// diverge if some skipped a part of a log entry or of a stored value.
enum class UnknownFields : uint8_t { kReject, kSkip };

class Encoder {
 public:
  template <typename T>
  void Write(const T& value) {
    if constexpr (std::is_enum_v<T>) {
      Write(static_cast<std::underlying_type_t<T>>(value));
    } else if constexpr (std::is_same_v<T, double>) {
      WriteBytes({reinterpret_cast<const char*>(&value), sizeof(value)});
    } else if constexpr (std::is_unsigned_v<T>) {
      WriteVarint(value);
    } else if constexpr (std::is_integral_v<T>) {
      WriteVarint((static_cast<uint64_t>(value) << 1) ^ (value < 0 ? ~uint64_t{0} : 0));
    } else {
      static_assert(std::is_aggregate_v<T>, "the type has no encoding");
      VisitFields(value, [this](const auto&... fields) {
        [[maybe_unused]] uint64_t index = 0;
        uint64_t field_count = 0;
        ((++index, field_count = IsAbsentExtension(fields) ? field_count : index), ...);
        WriteVarint(field_count);
        index = 0;
        ((index++ < field_count ? Write(fields) : void()), ...);
      });
    }
  }
  template <typename Tag, typename Integer>
  void Write(const Id<Tag, Integer>& id) {
    WriteVarint(id.value);
  }
  template <typename T>
  void Write(const std::vector<T>& elements) {
    WriteRange(elements);
  }
  template <typename Key, typename Value>
  void Write(const std::map<Key, Value>& elements) {
    WriteRange(elements);
  }
  template <typename First, typename Second>
  void Write(const std::pair<First, Second>& pair) {
    Write(pair.first);
    Write(pair.second);
  }
  template <typename T>
  void Write(const std::optional<T>& value) {
    Write(value.has_value());
    if (value) Write(*value);
  }
  template <typename T>
  void Write(const Extension<T>& extension) {
    Encoder encoder;
    if (extension) encoder.Write(*extension);
    Write(std::move(encoder).TakeString());
  }
  template <typename... Alternatives>
  void Write(const std::variant<Alternatives...>& value) {
    WriteVarint(value.index());
    std::visit([this](const auto& alternative) { this->Write(alternative); }, value);
  }
  void Write(const ChunkHash& hash) { WriteBytes(hash.view()); }
  void Write(const std::string& bytes);
  void Write(const Buffer& buffer);
  void Write(const Status& status);

  // Large Buffer fields become segments of their own, with no copy.
  BufferList TakeBuffers() &&;
  std::string TakeString() &&;

 private:
  template <typename T>
  static bool IsAbsentExtension(const T& /*field*/) {
    return false;
  }
  template <typename T>
  static bool IsAbsentExtension(const Extension<T>& field) {
    return !field.has_value();
  }
  void WriteVarint(uint64_t value);
  void WriteBytes(std::string_view bytes);
  void FlushPendingBytes();
  template <typename Range>
  void WriteRange(const Range& elements) {
    WriteVarint(elements.size());
    for (const auto& element : elements) Write(element);
  }

  std::string bytes_;
  // The bytes that follow `bytes_`. A small value thus takes one allocation, of its exact size.
  std::array<char, 512> pending_bytes_;
  size_t pending_size_ = 0;
  // Each shared buffer, with the offset in bytes_ at which it belongs.
  std::vector<std::pair<size_t, Buffer>> shared_buffers_;
};

// Checks every bound. After the first error, reads have no effect.
class Decoder {
 public:
  // With `source`, of which `input` must be the view, Buffer fields are slices and not copies.
  explicit Decoder(std::string_view input, const Buffer* source = nullptr,
                   UnknownFields unknown_fields = UnknownFields::kReject);

  template <typename T>
  void Read(T& value) {
    if constexpr (std::is_enum_v<T>) {
      RecordSchema<T>();
      std::underlying_type_t<T> integer{};
      Read(integer);
      const auto index = static_cast<uint64_t>(integer);
      if (index >= schema::kMaxEnumeratorCount || (schema::kEnumeratorMask<T> >> index & 1) == 0) {
        SetError("unknown enumerator");
      }
      value = static_cast<T>(integer);
    } else if constexpr (std::is_same_v<T, double>) {
      ReadBytes(sizeof(value)).copy(reinterpret_cast<char*>(&value), sizeof(value));
    } else if constexpr (std::is_unsigned_v<T>) {
      const uint64_t integer = ReadVarint();
      if (integer > std::numeric_limits<T>::max()) SetError("integer out of range");
      value = static_cast<T>(integer);
    } else if constexpr (std::is_integral_v<T>) {
      const uint64_t zigzag = ReadVarint();
      const auto integer = static_cast<int64_t>((zigzag >> 1) ^ -(zigzag & 1));
      if (!std::in_range<T>(integer)) SetError("integer out of range");
      value = static_cast<T>(integer);
    } else {
      static_assert(std::is_aggregate_v<T>, "the type has no encoding");
      RecordSchema<T>();
      VisitFields(value, [this](auto&... fields) {
        const uint64_t field_count = ReadVarint();
        [[maybe_unused]] uint64_t index = 0;
        ((index++ < field_count ? Read(fields) : void()), ...);
        if (field_count > sizeof...(fields)) SkipExtensions(field_count - sizeof...(fields));
      });
    }
  }
  template <typename Tag, typename Integer>
  void Read(Id<Tag, Integer>& id) {
    Read(id.value);
  }
  template <typename T>
  void Read(std::vector<T>& elements) {
    const size_t count = ReadElementCount(sizeof(T));
    elements.clear();
    elements.reserve(count);
    while (elements.size() < count && error_ == nullptr) {
      T element{};
      Read(element);
      elements.push_back(std::move(element));
    }
  }
  template <typename Key, typename Value>
  void Read(std::map<Key, Value>& elements) {
    std::vector<std::pair<Key, Value>> pairs;
    Read(pairs);
    elements = {std::make_move_iterator(pairs.begin()), std::make_move_iterator(pairs.end())};
  }
  template <typename First, typename Second>
  void Read(std::pair<First, Second>& pair) {
    Read(pair.first);
    Read(pair.second);
  }
  template <typename T>
  void Read(std::optional<T>& value) {
    bool has_value = false;
    Read(has_value);
    value.reset();
    if (has_value) Read(value.emplace(T{}));
  }
  template <typename T>
  void Read(Extension<T>& extension) {
    const uint64_t length = ReadVarint();
    const size_t start_offset = offset_;
    extension.reset();
    if (length > 0) Read(extension.emplace(T{}));
    if (offset_ - start_offset != length) SetError("wrong length of an extension");
  }
  template <typename... Alternatives>
  void Read(std::variant<Alternatives...>& value) {
    const uint64_t selected_index = ReadVarint();
    if (selected_index >= sizeof...(Alternatives)) SetError("unknown variant alternative");
    uint64_t index = 0;
    ((index++ == selected_index ? Read(value.template emplace<Alternatives>()) : void()), ...);
  }
  void Read(ChunkHash& hash);
  void Read(std::string& bytes);
  void Read(Buffer& buffer);
  void Read(Status& status);

  // kCorruption if a read failed or input remains.
  Status CheckEnd() const;

 private:
  uint64_t ReadVarint();
  std::string_view ReadBytes(uint64_t length);
  size_t ReadElementCount(size_t element_size);
  void SkipExtensions(uint64_t count);
  void SetError(const char* reason);

  std::string_view input_;
  const Buffer* source_;
  UnknownFields unknown_fields_;
  size_t offset_ = 0;
  size_t allocation_budget_;  // Bounds the memory that a short input can make the decoder allocate.
  const char* error_ = nullptr;
};

template <typename T>
std::string EncodeToString(const T& value) {
  Encoder encoder;
  encoder.Write(value);
  return std::move(encoder).TakeString();
}

template <typename T>
Buffer EncodeToBuffer(const T& value) {
  return Buffer::FromString(EncodeToString(value));
}

template <typename T>
BufferList EncodeToBuffers(const T& value) {
  Encoder encoder;
  encoder.Write(value);
  return std::move(encoder).TakeBuffers();
}

template <typename T>
Result<T> Decode(std::string_view input, const Buffer* source = nullptr,
                 UnknownFields unknown_fields = UnknownFields::kReject) {
  if constexpr (requires { std::variant_size<T>::value; }) RecordSchema<T>();
  Decoder decoder(input, source, unknown_fields);
  T value{};
  decoder.Read(value);
  HIVEFS_TRY(decoder.CheckEnd());
  return value;
}

// Buffer fields of the result are slices of `input`.
template <typename T>
Result<T> Decode(const Buffer& input) {
  return Decode<T>(input.view(), &input);
}

// Decodes a request or a reply, whose sender may be a later version with further extensions.
template <typename T>
Result<T> DecodeMessage(const Buffer& input) {
  return Decode<T>(input.view(), &input, UnknownFields::kSkip);
}

}  // namespace hivefs
