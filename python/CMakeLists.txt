# Builds the package into <build>/python, which works as a PYTHONPATH entry.
set(Python_EXECUTABLE /usr/bin/python3 CACHE FILEPATH "The interpreter that the ridgefs package is built for")
set(RIDGE_PYTHON_INSTALL_DIRECTORY lib/python3/dist-packages CACHE STRING "Relative to the install prefix")
find_package(Python REQUIRED COMPONENTS Interpreter Development.Module)
find_package(pybind11 CONFIG REQUIRED)

set(package_directory ${CMAKE_CURRENT_BINARY_DIR}/ridgefs)
set(metadata_directory ${CMAKE_CURRENT_BINARY_DIR}/ridgefs-${PROJECT_VERSION}.dist-info)

Python_add_library(ridge_python MODULE WITH_SOABI native.cc)
target_link_libraries(ridge_python PRIVATE pybind11::headers ridge_api)
target_link_options(ridge_python PRIVATE LINKER:--exclude-libs,ALL)
set_target_properties(ridge_python PROPERTIES OUTPUT_NAME _native LIBRARY_OUTPUT_DIRECTORY ${package_directory})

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
