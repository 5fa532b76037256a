#pragma once

#include <cstddef>
#include <type_traits>

namespace hivefs {
namespace internal {

// Counts the fields of an aggregate as the longest list of `{}` that initializes it.
template <typename T>
consteval size_t CountFields() {
  // clang-format off
  if constexpr (requires { T{{},{},{},{},{},{},{},{},{},{},{},{},{},{},{},{},{},{},{},{},{}}; }) return 21;
  else if constexpr (requires { T{{},{},{},{},{},{},{},{},{},{},{},{},{},{},{},{},{},{},{},{}}; }) return 20;
  else if constexpr (requires { T{{},{},{},{},{},{},{},{},{},{},{},{},{},{},{},{},{},{},{}}; }) return 19;
  else if constexpr (requires { T{{},{},{},{},{},{},{},{},{},{},{},{},{},{},{},{},{},{}}; }) return 18;
  else if constexpr (requires { T{{},{},{},{},{},{},{},{},{},{},{},{},{},{},{},{},{}}; }) return 17;
  else if constexpr (requires { T{{},{},{},{},{},{},{},{},{},{},{},{},{},{},{},{}}; }) return 16;
  else if constexpr (requires { T{{},{},{},{},{},{},{},{},{},{},{},{},{},{},{}}; }) return 15;
  else if constexpr (requires { T{{},{},{},{},{},{},{},{},{},{},{},{},{},{}}; }) return 14;
  else if constexpr (requires { T{{},{},{},{},{},{},{},{},{},{},{},{},{}}; }) return 13;
  else if constexpr (requires { T{{},{},{},{},{},{},{},{},{},{},{},{}}; }) return 12;
  else if constexpr (requires { T{{},{},{},{},{},{},{},{},{},{},{}}; }) return 11;
  else if constexpr (requires { T{{},{},{},{},{},{},{},{},{},{}}; }) return 10;
  else if constexpr (requires { T{{},{},{},{},{},{},{},{},{}}; }) return 9;
  else if constexpr (requires { T{{},{},{},{},{},{},{},{}}; }) return 8;
  else if constexpr (requires { T{{},{},{},{},{},{},{}}; }) return 7;
  else if constexpr (requires { T{{},{},{},{},{},{}}; }) return 6;
  else if constexpr (requires { T{{},{},{},{},{}}; }) return 5;
  else if constexpr (requires { T{{},{},{},{}}; }) return 4;
  else if constexpr (requires { T{{},{},{}}; }) return 3;
  else if constexpr (requires { T{{},{}}; }) return 2;
  else if constexpr (requires { T{{}}; }) return 1;
  else return 0;
  // clang-format on
}

}  // namespace internal

// Returns `visitor` applied to all fields of `value`, an aggregate with default-constructible
// fields and no base class.
template <typename T, typename Visitor>
constexpr auto VisitFields(T& value, Visitor visitor) {
  constexpr size_t kCount = internal::CountFields<std::remove_const_t<T>>();
  static_assert(kCount <= 20, "nest a struct: an aggregate is limited to 20 fields");
  // clang-format off
  if constexpr (kCount == 0) { return visitor(); }
  if constexpr (kCount == 1) { auto& [a] = value; return visitor(a); }
  if constexpr (kCount == 2) { auto& [a,b] = value; return visitor(a,b); }
  if constexpr (kCount == 3) { auto& [a,b,c] = value; return visitor(a,b,c); }
  if constexpr (kCount == 4) { auto& [a,b,c,d] = value; return visitor(a,b,c,d); }
  if constexpr (kCount == 5) { auto& [a,b,c,d,e] = value; return visitor(a,b,c,d,e); }
  if constexpr (kCount == 6) { auto& [a,b,c,d,e,f] = value; return visitor(a,b,c,d,e,f); }
  if constexpr (kCount == 7) { auto& [a,b,c,d,e,f,g] = value; return visitor(a,b,c,d,e,f,g); }
  if constexpr (kCount == 8) { auto& [a,b,c,d,e,f,g,h] = value; return visitor(a,b,c,d,e,f,g,h); }
  if constexpr (kCount == 9) { auto& [a,b,c,d,e,f,g,h,i] = value; return visitor(a,b,c,d,e,f,g,h,i); }
  if constexpr (kCount == 10) { auto& [a,b,c,d,e,f,g,h,i,j] = value; return visitor(a,b,c,d,e,f,g,h,i,j); }
  if constexpr (kCount == 11) { auto& [a,b,c,d,e,f,g,h,i,j,k] = value; return visitor(a,b,c,d,e,f,g,h,i,j,k); }
  if constexpr (kCount == 12) { auto& [a,b,c,d,e,f,g,h,i,j,k,l] = value; return visitor(a,b,c,d,e,f,g,h,i,j,k,l); }
  if constexpr (kCount == 13) { auto& [a,b,c,d,e,f,g,h,i,j,k,l,m] = value; return visitor(a,b,c,d,e,f,g,h,i,j,k,l,m); }
  if constexpr (kCount == 14) { auto& [a,b,c,d,e,f,g,h,i,j,k,l,m,n] = value; return visitor(a,b,c,d,e,f,g,h,i,j,k,l,m,n); }
  if constexpr (kCount == 15) { auto& [a,b,c,d,e,f,g,h,i,j,k,l,m,n,o] = value; return visitor(a,b,c,d,e,f,g,h,i,j,k,l,m,n,o); }
  if constexpr (kCount == 16) { auto& [a,b,c,d,e,f,g,h,i,j,k,l,m,n,o,p] = value; return visitor(a,b,c,d,e,f,g,h,i,j,k,l,m,n,o,p); }
  if constexpr (kCount == 17) { auto& [a,b,c,d,e,f,g,h,i,j,k,l,m,n,o,p,q] = value; return visitor(a,b,c,d,e,f,g,h,i,j,k,l,m,n,o,p,q); }
  if constexpr (kCount == 18) { auto& [a,b,c,d,e,f,g,h,i,j,k,l,m,n,o,p,q,r] = value; return visitor(a,b,c,d,e,f,g,h,i,j,k,l,m,n,o,p,q,r); }
  if constexpr (kCount == 19) { auto& [a,b,c,d,e,f,g,h,i,j,k,l,m,n,o,p,q,r,s] = value; return visitor(a,b,c,d,e,f,g,h,i,j,k,l,m,n,o,p,q,r,s); }
  if constexpr (kCount == 20) { auto& [a,b,c,d,e,f,g,h,i,j,k,l,m,n,o,p,q,r,s,t] = value; return visitor(a,b,c,d,e,f,g,h,i,j,k,l,m,n,o,p,q,r,s,t); }
  // clang-format on
}

}  // namespace hivefs
