# Installs the files that are derived from the installed program or from its path.
get_filename_component(prefix "${CMAKE_INSTALL_PREFIX}" ABSOLUTE)
set(HIVEFS_PROGRAM "${prefix}/bin/hivefs")

# mount(8) does not look for helpers in /usr/local/sbin.
set(helper_directory "${prefix}/sbin")
if(prefix STREQUAL "/usr/local")
  set(helper_directory /usr/sbin)
endif()

foreach(path
    "${prefix}/lib/systemd/system/hivefs-node.service"
    "${prefix}/lib/systemd/system/hivefs-mount@.service"
    "${helper_directory}/mount.hivefs"
    "${helper_directory}/umount.fuse.hivefs")
  get_filename_component(name "${path}" NAME)
  message(STATUS "Installing: $ENV{DESTDIR}${path}")
  configure_file("${CMAKE_CURRENT_LIST_DIR}/${name}.in" "$ENV{DESTDIR}${path}" @ONLY)
  list(APPEND CMAKE_INSTALL_MANIFEST_FILES "${path}")
endforeach()

# A remount selects its helper by the type in /proc/mounts.
file(CREATE_LINK mount.hivefs "$ENV{DESTDIR}${helper_directory}/mount.fuse.hivefs" SYMBOLIC)
list(APPEND CMAKE_INSTALL_MANIFEST_FILES "${helper_directory}/mount.fuse.hivefs")

set(man_directory "${prefix}/share/man/man1")
file(MAKE_DIRECTORY "$ENV{DESTDIR}${man_directory}")
execute_process(COMMAND_ERROR_IS_FATAL ANY COMMAND "${CMAKE_CURRENT_LIST_DIR}/generate-man-page"
  "$ENV{DESTDIR}${HIVEFS_PROGRAM}" "$ENV{DESTDIR}${man_directory}/hivefs.1.gz")
list(APPEND CMAKE_INSTALL_MANIFEST_FILES "${man_directory}/hivefs.1.gz")
