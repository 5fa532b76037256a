# A unity build compiles several source files as one, so the templates that they share are
# instantiated and optimized once (journal/decisions/227-build-time.md).
option(CMAKE_UNITY_BUILD "Compile in batches; OFF rebuilds faster after an edit of one file" ON)

# Bounds the time and memory of one compiler process.
set(HIVEFS_UNITY_BATCH_BYTES 90000)

# Sets `result` to the names that `source` declares in anonymous namespaces. It relies on
# clang-format, which starts exactly those declarations in the first column.
function(list_file_local_names source result)
  file(READ ${source} text)
  string(REGEX REPLACE "[][;]" " =" text "${text}")  # These characters have a meaning in lists.
  string(REGEX MATCHALL "\n([A-Za-z]|}  // namespace)[^\n]*" lines "${text}")
  set(names)
  set(is_anonymous FALSE)
  foreach(line IN LISTS lines)
    if(line STREQUAL "\nnamespace {")
      set(is_anonymous TRUE)
    elseif(line STREQUAL "\n}  // namespace")
      set(is_anonymous FALSE)
    elseif(is_anonymous AND NOT line MATCHES "^\n(template |static_assert|[A-Z_]+[(])")
      string(REGEX REPLACE "<[^(]*>| final" "" line "${line}")
      if(line MATCHES "([A-Za-z0-9_]+)([({]| [={:])")
        list(APPEND names ${CMAKE_MATCH_1})
      endif()
    endif()
  endforeach()
  set(${result} ${names} PARENT_SCOPE)
endfunction()

# Adds each source of `target` to the first batch that has space and none of its file-local names,
# so files may reuse such names. The sources are sorted by path, which keeps related ones together.
function(assign_unity_batches target)
  if(NOT CMAKE_UNITY_BUILD)
    return()
  endif()
  set_target_properties(${target} PROPERTIES UNITY_BUILD_MODE GROUP)
  get_target_property(sources ${target} SOURCES)
  foreach(source ${sources})
    list_file_local_names(${source} names)
    file(SIZE ${source} source_bytes)
    file(RELATIVE_PATH path ${CMAKE_CURRENT_SOURCE_DIR} ${source})
    string(REGEX REPLACE "^(src/)?([^/]+).*" "\\2" component ${path})
    foreach(index RANGE 1000)
      set(batch ${component}_${index})
      set(distinct_names ${names})
      list(REMOVE_ITEM distinct_names ${${batch}_names})
      if(NOT ${batch}_bytes GREATER HIVEFS_UNITY_BATCH_BYTES AND "${distinct_names}" STREQUAL "${names}")
        break()
      endif()
    endforeach()
    list(APPEND ${batch}_names ${names})
    math(EXPR ${batch}_bytes "${${batch}_bytes} + ${source_bytes}")
    set_source_files_properties(${source} PROPERTIES UNITY_GROUP ${batch})
  endforeach()
endfunction()
