include(CMakePackageConfigHelpers)

ridge_add_library(api ridge_client ridge_config)

# libridge.so. Raise SOVERSION, and the version node in exports.map, for an incompatible change of ridge.h.
add_library(ridge_shared SHARED $<TARGET_OBJECTS:ridge_api>)
target_link_libraries(ridge_shared PRIVATE ridge_client ridge_config)
target_include_directories(ridge_shared INTERFACE $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>)
target_link_options(ridge_shared PRIVATE LINKER:--version-script=${CMAKE_CURRENT_SOURCE_DIR}/exports.map)
set_target_properties(ridge_shared PROPERTIES
                      OUTPUT_NAME ridge EXPORT_NAME ridge VERSION ${PROJECT_VERSION} SOVERSION 0
                      LINKER_LANGUAGE CXX LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib
                      LINK_DEPENDS ${CMAKE_CURRENT_SOURCE_DIR}/exports.map)

set(package_directory ${CMAKE_INSTALL_LIBDIR}/cmake/ridge)
cmake_path(RELATIVE_PATH CMAKE_INSTALL_FULL_INCLUDEDIR BASE_DIRECTORY ${CMAKE_INSTALL_FULL_LIBDIR}
           OUTPUT_VARIABLE include_directory_from_library)
configure_file(ridge.pc.in ridge.pc @ONLY)
write_basic_package_version_file(ridge-config-version.cmake COMPATIBILITY SameMajorVersion)

install(TARGETS ridge_shared EXPORT ridge LIBRARY COMPONENT api INCLUDES DESTINATION ${CMAKE_INSTALL_INCLUDEDIR})
install(DIRECTORY ${PROJECT_SOURCE_DIR}/include/ridge TYPE INCLUDE COMPONENT api)
install(EXPORT ridge NAMESPACE ridge:: FILE ridge-config.cmake DESTINATION ${package_directory} COMPONENT api)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/ridge-config-version.cmake DESTINATION ${package_directory} COMPONENT api)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/ridge.pc DESTINATION ${CMAKE_INSTALL_LIBDIR}/pkgconfig COMPONENT api)

if(RIDGE_BUILD_TESTS)
  add_subdirectory(${PROJECT_SOURCE_DIR}/examples ${PROJECT_BINARY_DIR}/examples)
endif()
