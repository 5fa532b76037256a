# Installation, and the Debian package: cmake --build build --target package
include(GNUInstallDirs)

add_custom_command(OUTPUT hivefs.1.gz DEPENDS hivefs generate-man-page
  COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/generate-man-page $<TARGET_FILE:hivefs> hivefs.1.gz)
add_custom_target(man_page ALL DEPENDS hivefs.1.gz)

install(TARGETS hivefs DESTINATION bin)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/hivefs.1.gz DESTINATION ${CMAKE_INSTALL_MANDIR}/man1)
install(FILES completion.bash RENAME hivefs
  DESTINATION ${CMAKE_INSTALL_DATADIR}/bash-completion/completions)
install(FILES prometheus-alerts.yml DESTINATION ${CMAKE_INSTALL_DATADIR}/hivefs)
install(FILES ${PROJECT_SOURCE_DIR}/LICENSE RENAME copyright DESTINATION ${CMAKE_INSTALL_DOCDIR})
install(DIRECTORY ${PROJECT_SOURCE_DIR}/docs/ DESTINATION ${CMAKE_INSTALL_DOCDIR})

install(SCRIPT install_templates.cmake)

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
