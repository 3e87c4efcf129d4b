add_library(ridge_test_support STATIC simulation_test.cc)
target_include_directories(ridge_test_support PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(ridge_test_support PUBLIC ridge_simulation GTest::gmock)
