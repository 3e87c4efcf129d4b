find_package(CLI11 REQUIRED GLOBAL)
find_package(nlohmann_json REQUIRED GLOBAL)
pkg_check_modules(jemalloc REQUIRED IMPORTED_TARGET GLOBAL jemalloc)

ridge_add_library(cli absl::random_random CLI11::CLI11 nlohmann_json::nlohmann_json
  ridge_admin
  ridge_api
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
# Starts the code at the boundary of a huge page. See map_code_with_huge_pages().
target_link_options(ridge PRIVATE LINKER:-z,max-page-size=2097152,-z,separate-code)
install(TARGETS ridge RUNTIME)
# The sanitizers replace the allocator.
if(NOT RIDGE_SANITIZER)
  # Linked statically, it shares the huge pages of the program.
  target_link_libraries(ridge_cli PUBLIC -l:libjemalloc_pic.a)
  target_compile_definitions(ridge_cli PRIVATE RIDGE_HAS_JEMALLOC)
endif()
