find_package(CLI11 REQUIRED GLOBAL)
find_package(nlohmann_json REQUIRED GLOBAL)
pkg_check_modules(jemalloc REQUIRED IMPORTED_TARGET GLOBAL jemalloc)

ridge_add_library(cli absl::random_random CLI11::CLI11 nlohmann_json::nlohmann_json
  ridge_admin
  ridge_bench
  ridge_client
  ridge_config
  ridge_fuse
  ridge_local
  ridge_monitoring
  ridge_node
  ridge_report
)

add_executable(ridge main.cc)
target_link_libraries(ridge PRIVATE ridge_cli)
install(TARGETS ridge RUNTIME)
# The sanitizers replace the allocator.
if(NOT RIDGE_SANITIZER)
  target_link_libraries(ridge_cli PUBLIC PkgConfig::jemalloc)
  target_compile_definitions(ridge_cli PRIVATE RIDGE_HAS_JEMALLOC)
endif()
