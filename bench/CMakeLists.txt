# Each NAME.cc here is a component benchmark, built as NAME.
file(GLOB component_sources CONFIGURE_DEPENDS *.cc)
file(GLOB mount_sources CONFIGURE_DEPENDS mounts/*.cc)

function(add_benchmark name)
  add_executable(${name} ${ARGN})
  target_include_directories(${name} PRIVATE .)
  target_link_libraries(${name} PRIVATE hivefs_core)
  if(NOT HIVEFS_SANITIZE)
    target_link_libraries(${name} PRIVATE jemalloc)
  endif()
endfunction()

add_benchmark(mount_benchmark ${mount_sources})
foreach(source ${component_sources})
  get_filename_component(name ${source} NAME_WE)
  add_benchmark(${name} ${source})
endforeach()
target_sources(publish_load PRIVATE mounts/content.cc)
