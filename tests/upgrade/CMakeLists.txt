# `ridge` with one more feature, as a later release. Only the files that differ are compiled again. Their objects
# take precedence over those of the libraries.
set(sources cli/main.cc admin/upgrade.cc base/format_version.cc node/version_follower.cc root/service.cc)
list(TRANSFORM sources PREPEND ${PROJECT_SOURCE_DIR}/src/)
add_executable(ridge-next ${sources})
target_compile_definitions(ridge-next PRIVATE RIDGE_NEXT_RELEASE)
target_link_libraries(ridge-next PRIVATE ridge_cli)

add_test(NAME schema COMMAND ${PROJECT_SOURCE_DIR}/scripts/schema check)
