set(CMAKE_UNITY_BUILD OFF)

# Only the code under test is instrumented; the rest comes from hivefs_core.
set(fuzzed_sources
  base/codec chunk_store/container_format chunking/compression client/journal/journal_file
  client/journal/journal_format client/journal/journal_recovery io/tls/record raft/log_frame
  rpc/frame)
list(TRANSFORM fuzzed_sources REPLACE ".+" "${CMAKE_SOURCE_DIR}/src/\\0.cc")
add_library(fuzzed_code OBJECT EXCLUDE_FROM_ALL constant_checksum.cc fuzz_target.cc ${fuzzed_sources})
# The linker can replace only whole members of hivefs_core.
set_source_files_properties(${fuzzed_sources} ${CMAKE_SOURCE_DIR}/src/base/checksum.cc
  TARGET_DIRECTORY hivefs_core PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
target_link_libraries(fuzzed_code PUBLIC simulated_environment)
target_compile_options(fuzzed_code PUBLIC -fsanitize=fuzzer,address,undefined -fno-sanitize-recover=all)
target_link_options(fuzzed_code PUBLIC -fsanitize=fuzzer,address,undefined)

add_custom_target(fuzzers)
file(GLOB fuzzer_sources CONFIGURE_DEPENDS *_fuzzer.cc)
foreach(source ${fuzzer_sources})
  get_filename_component(name ${source} NAME_WE)
  add_executable(${name} EXCLUDE_FROM_ALL ${source})
  target_link_libraries(${name} PRIVATE fuzzed_code)
  add_dependencies(fuzzers ${name})
endforeach()
