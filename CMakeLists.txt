cmake_minimum_required(VERSION 3.25)

# The coroutine code needs Clang 19 or later (journal/decisions/001-concurrency-model.md).
if(NOT DEFINED CMAKE_CXX_COMPILER AND NOT DEFINED ENV{CXX})
  set(CMAKE_C_COMPILER clang-19)
  set(CMAKE_CXX_COMPILER clang++-19)
endif()
project(hivefs VERSION 0.4.1 LANGUAGES C CXX ASM)

set(HIVEFS_SANITIZE "" CACHE STRING "Value of -fsanitize=, such as address,undefined or thread")
if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release)
endif()
set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_FLAGS_RELEASE "-O2 -DNDEBUG -gline-tables-only -gdwarf-4")
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR})
include(cmake/compiler_cache.cmake)

add_compile_options(-fno-omit-frame-pointer
  "$<$<COMPILE_LANGUAGE:CXX>:-Wall;-Wextra;-Werror;-Wno-missing-field-initializers>"
  "$<$<COMPILE_LANG_AND_ID:CXX,Clang>:-Wthread-safety>")
add_link_options(-fuse-ld=mold -Wl,--as-needed)
if(HIVEFS_SANITIZE)
  add_compile_options(-fsanitize=${HIVEFS_SANITIZE} -fno-sanitize-recover=all)
  add_link_options(-fsanitize=${HIVEFS_SANITIZE})
endif()

include(cmake/dependencies.cmake)
include(cmake/unity_build.cmake)

file(GLOB_RECURSE core_sources CONFIGURE_DEPENDS src/*.cc)
file(GLOB_RECURSE cli_sources CONFIGURE_DEPENDS src/cli/*.cc)
list(REMOVE_ITEM core_sources ${cli_sources})

add_library(hivefs_core STATIC ${core_sources})
target_include_directories(hivefs_core PUBLIC src)
target_compile_definitions(hivefs_core PUBLIC HIVEFS_VERSION="${PROJECT_VERSION}")
target_link_libraries(hivefs_core PUBLIC hivefs_dependencies)
target_precompile_headers(hivefs_core PRIVATE src/base/precompiled.h)
assign_unity_batches(hivefs_core)

add_executable(hivefs ${cli_sources})
target_link_libraries(hivefs PRIVATE hivefs_core)
target_precompile_headers(hivefs PRIVATE src/base/precompiled.h <CLI/CLI.hpp>)
assign_unity_batches(hivefs)
if(NOT HIVEFS_SANITIZE)
  target_link_libraries(hivefs PRIVATE jemalloc)
endif()

foreach(directory tests bench packaging)
  if(EXISTS ${CMAKE_SOURCE_DIR}/${directory}/CMakeLists.txt)
    add_subdirectory(${directory})
  endif()
endforeach()
