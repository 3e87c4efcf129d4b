find_package(CLI11 REQUIRED)
pkg_check_modules(jemalloc REQUIRED IMPORTED_TARGET jemalloc)

add_executable(replica_benchmark EXCLUDE_FROM_ALL replica_benchmark.cc)
target_link_libraries(replica_benchmark PRIVATE ridge_replica CLI11::CLI11 PkgConfig::jemalloc)
