# Installation, and the Debian package: cmake --build build --target package
include(GNUInstallDirs)

install(TARGETS hivefs DESTINATION bin)
install(FILES completion.bash RENAME hivefs
  DESTINATION ${CMAKE_INSTALL_DATADIR}/bash-completion/completions)
install(FILES prometheus-alerts.yml DESTINATION ${CMAKE_INSTALL_DATADIR}/hivefs)
install(PROGRAMS restart-nodes DESTINATION ${CMAKE_INSTALL_DATADIR}/hivefs)
install(FILES ${PROJECT_SOURCE_DIR}/LICENSE RENAME copyright DESTINATION ${CMAKE_INSTALL_DOCDIR})
install(DIRECTORY ${PROJECT_SOURCE_DIR}/docs/ DESTINATION ${CMAKE_INSTALL_DOCDIR})

install(SCRIPT install_generated_files.cmake)

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_CONTACT "hivefs developers")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "Shared, deduplicating, replicated filesystem")
set(CPACK_PACKAGE_DESCRIPTION "The storage node, the FUSE client and the administration commands.")
set(CPACK_STRIP_FILES ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION admin)
set(CPACK_DEBIAN_PACKAGE_DEPENDS fuse3)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
include(CPack)
