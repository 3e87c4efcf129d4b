if(NOT RIDGE_SANITIZER)
  set(exclusion EXCLUDE_FROM_ALL)
endif()
find_package(Python REQUIRED COMPONENTS Interpreter Development.Embed)
add_executable(sanitized_python ${exclusion} sanitized_python.cc)
target_link_libraries(sanitized_python PRIVATE Python::Python)
# The sanitizer looks for __cxa_throw at start, before the interpreter loads any C++ module.
target_link_options(sanitized_python PRIVATE LINKER:--no-as-needed)
set_target_properties(sanitized_python PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests/bin)
