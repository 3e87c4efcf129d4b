find_package(CLI11 REQUIRED)

add_executable(storage_benchmark main.cc)
target_link_libraries(storage_benchmark PRIVATE ridge_storage CLI11::CLI11)
set_target_properties(storage_benchmark PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests/bin)
