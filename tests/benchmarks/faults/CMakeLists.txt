add_executable(fault_simulation main.cc)
target_link_libraries(fault_simulation PRIVATE CLI11::CLI11 ridge_admin ridge_test_cluster PkgConfig::jemalloc)
set_target_properties(fault_simulation PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests/bin)
