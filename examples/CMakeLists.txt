cmake_minimum_required(VERSION 3.21)
project(ridge_examples LANGUAGES C CXX)

if(PROJECT_IS_TOP_LEVEL)
  find_package(ridge REQUIRED)
else()
  add_library(ridge::ridge ALIAS ridge_shared)
endif()

add_executable(checkpoint_example checkpoint.c)
target_link_libraries(checkpoint_example PRIVATE ridge::ridge)

add_executable(records_example records.cc)
target_compile_features(records_example PRIVATE cxx_std_17)
target_link_libraries(records_example PRIVATE ridge::ridge)
