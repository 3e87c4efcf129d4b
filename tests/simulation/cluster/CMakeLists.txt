add_library(ridge_simulation_models STATIC append_model.cc file_model.cc)
target_include_directories(ridge_simulation_models PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(ridge_simulation_models PUBLIC ridge_layout)

# The product files with hooks are compiled again. Their objects take precedence over those of the libraries.
file(GLOB_RECURSE product_sources ${PROJECT_SOURCE_DIR}/src/*.cc)
set(hooked_sources)
foreach(source IN LISTS product_sources)
  file(STRINGS ${source} hook_include REGEX "^#include \"base/simulation_hooks.h\"")
  if(hook_include)
    list(APPEND hooked_sources ${source})
  endif()
endforeach()

file(GLOB sources CONFIGURE_DEPENDS *.cc)
list(FILTER sources EXCLUDE REGEX "_model\\.cc$")
add_executable(cluster_simulation ${sources} ${hooked_sources})
target_compile_definitions(cluster_simulation PRIVATE RIDGE_SIMULATION_HOOKS)
target_link_libraries(cluster_simulation PRIVATE CLI11::CLI11 nlohmann_json::nlohmann_json ridge_admin ridge_client
                      ridge_simulation_models ridge_test_cluster)
if(NOT RIDGE_SANITIZER)
  target_link_libraries(cluster_simulation PRIVATE PkgConfig::jemalloc)
endif()
set_target_properties(cluster_simulation PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests/bin)

set(simulate ${PROJECT_SOURCE_DIR}/scripts/simulate --program $<TARGET_FILE:cluster_simulation>)
add_test(NAME simulation_replay COMMAND ${simulate} --jobs 1 --seed-count 20 --replay)
