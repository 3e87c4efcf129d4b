add_executable(storage_benchmark main.cc)
target_link_libraries(storage_benchmark PRIVATE ridge_storage CLI11::CLI11)
set_target_properties(storage_benchmark PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests/bin)
# The same allocator as the ridge executable.
if(NOT RIDGE_SANITIZER)
  target_link_libraries(storage_benchmark PRIVATE PkgConfig::jemalloc)
endif()
