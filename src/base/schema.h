#pragma once

// Leaves a description of each encoded struct, enum and variant in the program's read-only data, as
// the signature of a function that is never called. tests/system/test_format_schemas.py compares
// these with the released ones, so a change of an encoding cannot go unnoticed.

#include <string_view>
#include <tuple>
#include <utility>

#include "base/fields.h"

namespace hivefs {
namespace schema {

inline constexpr size_t kMaxEnumeratorCount = 64;

template <typename T>
union Storage {
  constexpr Storage() {}
  constexpr ~Storage() {}
  char unused = 0;
  T value;
};
template <typename T>
inline constexpr Storage<T> kStorage;

// The compiler prints a member pointer or an enumerator in `kMembers` with its name.
template <typename T, typename FieldTypes, auto... kMembers>
[[gnu::used]] const char* GetSignature() {
  return __PRETTY_FUNCTION__;
}

template <typename T>
inline constexpr auto kFieldPointers =
    VisitFields(kStorage<T>.value, [](const auto&... fields) { return std::tuple(&fields...); });

// The compiler prints a value that has no enumerator as a cast, such as "(LockType)5".
template <auto kValue>
consteval bool IsEnumerator() {
  const std::string_view signature = __PRETTY_FUNCTION__;
  return signature[signature.find_last_not_of("0123456789]")] != ')';
}

// Bit N is set if T has an enumerator with the value N.
template <typename T>
inline constexpr uint64_t kEnumeratorMask = []<size_t... kValues>(std::index_sequence<kValues...>) {
  return ((uint64_t{IsEnumerator<static_cast<T>(kValues)>()} << kValues) | ...);
}(std::make_index_sequence<kMaxEnumeratorCount>());

}  // namespace schema

// Has no effect at run time.
template <typename T>
constexpr void RecordSchema() {
  if constexpr (std::is_enum_v<T>) {
    []<size_t... kValues>(std::index_sequence<kValues...>) {
      static_cast<void>(&schema::GetSignature<T, void, static_cast<T>(kValues)...>);
    }(std::make_index_sequence<schema::kMaxEnumeratorCount>());
  } else if constexpr (!std::is_aggregate_v<T>) {
    static_cast<void>(&schema::GetSignature<T, T>);
  } else {
    []<size_t... kIndexes>(std::index_sequence<kIndexes...>) {
      static_cast<void>(&schema::GetSignature<T, decltype(schema::kFieldPointers<T>),
                                              std::get<kIndexes>(schema::kFieldPointers<T>)...>);
    }(std::make_index_sequence<internal::CountFields<T>()>());
  }
}

}  // namespace hivefs
