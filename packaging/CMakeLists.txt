# The Debian package that `make package` builds.
set(manual_directory ${CMAKE_CURRENT_BINARY_DIR}/manual)
add_custom_command(OUTPUT ${manual_directory}/completions/ridge
                   COMMAND /usr/bin/python3 ${CMAKE_CURRENT_SOURCE_DIR}/generate_manual.py $<TARGET_FILE:ridge>
                           ${manual_directory}
                   DEPENDS ridge generate_manual.py COMMENT "Generating the man pages and the shell completion")
add_custom_target(ridge_manual ALL DEPENDS ${manual_directory}/completions/ridge)

set(documentation_directory ${CMAKE_INSTALL_DATADIR}/doc/ridgefs)
install(DIRECTORY ${manual_directory}/man1 TYPE MAN)
install(DIRECTORY ${manual_directory}/completions DESTINATION ${CMAKE_INSTALL_DATADIR}/bash-completion)
install(DIRECTORY systemd/ DESTINATION lib/systemd/system)
install(FILES ../monitoring/alerts.yml DESTINATION ${CMAKE_INSTALL_DATADIR}/ridgefs)
install(FILES ../README.md ../CHANGELOG.md ../CONTRIBUTING.md DESTINATION ${documentation_directory})
install(DIRECTORY ../docs ../examples ../journal ../specs DESTINATION ${documentation_directory})

add_subdirectory(portable)

set(CPACK_GENERATOR DEB)
set(CPACK_STRIP_FILES ON)
set(CPACK_PACKAGE_CONTACT "RidgeFS maintainers")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "distributed file store with per-file mirrors and parity")
set(CPACK_PACKAGE_DESCRIPTION "The servers, the command line, the mount, the C library and the Python package.")
set(CPACK_INSTALL_DEFAULT_DIRECTORY_PERMISSIONS
    OWNER_READ OWNER_WRITE OWNER_EXECUTE GROUP_READ GROUP_EXECUTE WORLD_READ WORLD_EXECUTE)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION admin)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS "adduser, fuse3, python3")
set(CPACK_DEBIAN_PACKAGE_RECOMMENDS bash-completion)
# The packages that python3-fsspec recommends take over 2 GB, which a server does not need.
set(CPACK_DEBIAN_PACKAGE_SUGGESTS python3-fsspec)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
file(GLOB CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA CONFIGURE_DEPENDS debian/*)
include(CPack)
