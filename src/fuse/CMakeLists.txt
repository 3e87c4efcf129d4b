pkg_check_modules(fuse3 REQUIRED IMPORTED_TARGET GLOBAL fuse3)

ridge_add_library(fuse ridge_api ridge_vfs PkgConfig::fuse3)
target_compile_definitions(ridge_fuse PRIVATE FUSE_USE_VERSION=312)

# mount(8) looks for its helpers in /sbin only.
configure_file(mount.fuse.ridge ${PROJECT_BINARY_DIR}/mount.fuse.ridge COPYONLY)
install(PROGRAMS mount.fuse.ridge DESTINATION ${CMAKE_INSTALL_SBINDIR})
file(CREATE_LINK mount.fuse.ridge ${PROJECT_BINARY_DIR}/mount.ridge SYMBOLIC)
install(FILES ${PROJECT_BINARY_DIR}/mount.ridge DESTINATION ${CMAKE_INSTALL_SBINDIR})
