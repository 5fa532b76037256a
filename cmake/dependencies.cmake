# Defines hivefs_dependencies: every packaged library that the program links.
find_package(PkgConfig REQUIRED)
find_package(Threads REQUIRED)
find_package(OpenSSL REQUIRED)
find_package(absl REQUIRED)
find_package(spdlog REQUIRED)
pkg_check_modules(packaged REQUIRED IMPORTED_TARGET fuse3 rocksdb liburing libisal liblz4 libzstd
  libsystemd cpp-httplib)

# Debian 12 ships the official BLAKE3 C and assembly sources only inside the Rust crate.
file(GLOB blake3_directories /usr/share/cargo/registry/blake3-*/c)
if(NOT blake3_directories)
  message(FATAL_ERROR "BLAKE3 sources not found: install librust-blake3-dev")
endif()
list(GET blake3_directories -1 blake3_directory)
set(blake3_sources blake3.c blake3_dispatch.c blake3_portable.c)
if(CMAKE_SYSTEM_PROCESSOR STREQUAL "x86_64")
  foreach(instruction_set sse2 sse41 avx2 avx512)
    list(APPEND blake3_sources blake3_${instruction_set}_x86-64_unix.S)
  endforeach()
elseif(CMAKE_SYSTEM_PROCESSOR STREQUAL "aarch64")
  list(APPEND blake3_sources blake3_neon.c)
endif()
list(TRANSFORM blake3_sources PREPEND ${blake3_directory}/)
add_library(blake3 STATIC ${blake3_sources})
set_target_properties(blake3 PROPERTIES UNITY_BUILD OFF)
target_include_directories(blake3 SYSTEM PUBLIC ${blake3_directory})

add_library(hivefs_dependencies INTERFACE)
target_compile_definitions(hivefs_dependencies INTERFACE FUSE_USE_VERSION=314)
target_link_libraries(hivefs_dependencies INTERFACE
  blake3 mount PkgConfig::packaged OpenSSL::SSL Threads::Threads spdlog::spdlog
  absl::any_invocable absl::btree absl::cleanup absl::flat_hash_map absl::flat_hash_set
  absl::inlined_vector absl::node_hash_map absl::strings absl::failure_signal_handler absl::symbolize)

# ipsec-mb exists only for x86-64; elsewhere TLS records use OpenSSL's AES-GCM.
if(CMAKE_SYSTEM_PROCESSOR STREQUAL "x86_64")
  target_link_libraries(hivefs_dependencies INTERFACE IPSec_MB)
  set_source_files_properties(src/io/tls/aes_gcm.cc PROPERTIES
    COMPILE_DEFINITIONS HIVEFS_HAS_IPSEC_MB)
endif()
