add_executable(rpc_benchmark rpc_benchmark.cc)
target_link_libraries(rpc_benchmark PRIVATE ridge_rpc PkgConfig::jemalloc)
set_target_properties(rpc_benchmark PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests/bin)
