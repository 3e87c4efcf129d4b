# Builds the package into <build>/python, which works as a PYTHONPATH entry.
set(Python_EXECUTABLE /usr/bin/python3 CACHE FILEPATH "The interpreter that the ridgefs package is built with")
set(RIDGE_PYTHON_INSTALL_DIRECTORY lib/python3/dist-packages CACHE STRING "Relative to the install prefix")
find_package(Python REQUIRED COMPONENTS Interpreter Development.Module)

set(package_directory ${CMAKE_CURRENT_BINARY_DIR}/ridgefs)
set(metadata_directory ${CMAKE_CURRENT_BINARY_DIR}/ridgefs-${PROJECT_VERSION}.dist-info)

Python_add_library(ridge_python MODULE binding.cc)
target_link_libraries(ridge_python PRIVATE ridge_api)
target_link_options(ridge_python PRIVATE LINKER:--exclude-libs,ALL)
set_target_properties(ridge_python PROPERTIES OUTPUT_NAME _binding SUFFIX .abi3.so
                      LIBRARY_OUTPUT_DIRECTORY ${package_directory})

file(GLOB package_files CONFIGURE_DEPENDS ridgefs/*.py ridgefs/*.pyi ridgefs/py.typed)
foreach(file IN LISTS package_files)
  cmake_path(GET file FILENAME file_name)
  configure_file(${file} ${package_directory}/${file_name} COPYONLY)
endforeach()
configure_file(METADATA.in ${metadata_directory}/METADATA @ONLY)
configure_file(entry_points.txt ${metadata_directory}/entry_points.txt COPYONLY)

install(TARGETS ridge_python LIBRARY DESTINATION ${RIDGE_PYTHON_INSTALL_DIRECTORY}/ridgefs COMPONENT python)
install(FILES ${package_files} DESTINATION ${RIDGE_PYTHON_INSTALL_DIRECTORY}/ridgefs COMPONENT python)
install(DIRECTORY ${metadata_directory} DESTINATION ${RIDGE_PYTHON_INSTALL_DIRECTORY} COMPONENT python)

# The wheel, for virtual and conda environments on a host with the Debian package's libraries.
set(wheel_tag cp311-abi3-linux_${CMAKE_SYSTEM_PROCESSOR})
set(wheel_path ${PROJECT_BINARY_DIR}/ridgefs-${PROJECT_VERSION}-${wheel_tag}.whl)
set(wheel_metadata_directory wheel/ridgefs-${PROJECT_VERSION}.dist-info)
file(CONFIGURE OUTPUT ${metadata_directory}/WHEEL CONTENT "Wheel-Version: 1.0\nRoot-Is-Purelib: false\nTag: ${wheel_tag}\n")
add_custom_command(OUTPUT ${wheel_path}
                   COMMAND ${CMAKE_COMMAND} -E copy_directory ${metadata_directory} ${wheel_metadata_directory}
                   COMMAND install -D -m 644 -t wheel/ridgefs ${package_files}
                   COMMAND install --strip -t wheel/ridgefs $<TARGET_FILE:ridge_python>
                   COMMAND ${Python_EXECUTABLE} -I -m wheel pack wheel --dest-dir ${PROJECT_BINARY_DIR}
                   COMMAND ${CMAKE_COMMAND} -E rm -r wheel
                   DEPENDS ridge_python ${package_files})
add_custom_target(ridge_wheel ALL DEPENDS ${wheel_path})
install(FILES ${wheel_path} DESTINATION ${CMAKE_INSTALL_DATADIR}/ridgefs)
