# test_c_api.py runs it, because it needs a cluster.
add_executable(c_api_test c_api_test.cc)
target_link_libraries(c_api_test PRIVATE ridge_shared GTest::gtest_main GTest::gmock)
set_target_properties(c_api_test PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests/bin)

add_executable(exit_program exit_program.cc)
target_link_libraries(exit_program PRIVATE ridge_shared OpenSSL::Crypto)
set_target_properties(exit_program PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests/bin)
add_dependencies(c_api_test exit_program)

# It loads the library with dlopen, so it must not link it.
add_executable(plugin_program plugin_program.c)
target_include_directories(plugin_program PRIVATE ${PROJECT_SOURCE_DIR}/include)
set_target_properties(plugin_program PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests/bin)
add_dependencies(c_api_test plugin_program)
