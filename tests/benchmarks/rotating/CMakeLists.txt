add_executable(rotating_disk_simulation cluster_phases.cc main.cc target_phases.cc)
target_link_libraries(rotating_disk_simulation PRIVATE CLI11::CLI11 ridge_admin ridge_storage ridge_test_cluster
                      PkgConfig::jemalloc)
set_target_properties(rotating_disk_simulation PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests/bin)
