find_package(GTest REQUIRED)

file(GLOB environment_sources CONFIGURE_DEPENDS simulation/environment/*.cc simulation/cluster/*.cc)
add_library(simulated_environment STATIC ${environment_sources})
target_include_directories(simulated_environment PUBLIC .)
target_link_libraries(simulated_environment PUBLIC hivefs_core)
target_precompile_headers(simulated_environment REUSE_FROM hivefs_core)

file(GLOB_RECURSE simulator_sources CONFIGURE_DEPENDS
  simulation/kernel/*.cc simulation/workloads/*.cc simulation/runner/*.cc)
add_executable(simulator ${simulator_sources})
target_link_libraries(simulator PRIVATE simulated_environment)
target_precompile_headers(simulator REUSE_FROM hivefs_core)
if(NOT HIVEFS_SANITIZE)
  target_link_libraries(simulator PRIVATE jemalloc)
endif()

file(GLOB_RECURSE fixture_sources CONFIGURE_DEPENDS unit/*.cc)
list(FILTER fixture_sources EXCLUDE REGEX "_test[.]cc$")
add_library(unit_fixtures STATIC ${fixture_sources})
target_link_libraries(unit_fixtures PUBLIC simulated_environment GTest::gmock)
target_precompile_headers(unit_fixtures PRIVATE ../src/base/precompiled.h <gmock/gmock.h>)

add_executable(unit_tests)
target_link_libraries(unit_tests PRIVATE GTest::gtest_main)

# Each directory also has a program of its own, such as raft_tests, for a shorter build.
file(GLOB unit_directories CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR}/unit unit/*)
foreach(directory ${unit_directories})
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS unit/${directory}/*_test.cc)
  if(sources)
    add_library(${directory}_test_objects OBJECT ${sources})
    target_link_libraries(${directory}_test_objects PUBLIC unit_fixtures)
    target_precompile_headers(${directory}_test_objects REUSE_FROM unit_fixtures)
    target_link_libraries(unit_tests PRIVATE ${directory}_test_objects)
    add_executable(${directory}_tests EXCLUDE_FROM_ALL)
    target_link_libraries(${directory}_tests PRIVATE ${directory}_test_objects GTest::gtest_main)
  endif()
endforeach()

if(EXISTS ${CMAKE_CURRENT_SOURCE_DIR}/fuzz/CMakeLists.txt)
  add_subdirectory(fuzz)
endif()
