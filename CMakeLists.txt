cmake_minimum_required(VERSION 3.25)
project(ridgefs VERSION 0.1.0 LANGUAGES C CXX)

option(RIDGE_BUILD_TESTS "Build the tests" ON)
set(RIDGE_SANITIZER "" CACHE STRING "Value of -fsanitize, such as address,undefined or thread")

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_CXX_VISIBILITY_PRESET hidden)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})

add_compile_options(-O2 -gline-tables-only -fno-omit-frame-pointer -fstack-protector-strong
                    -Wall -Wextra -Wshadow -Wimplicit-fallthrough -Wno-missing-field-initializers -Werror)
# std::stable_sort in libstdc++ 12 calls a function that it has deprecated itself.
add_compile_options(-Wno-deprecated-declarations)
add_compile_definitions(RIDGE_VERSION="${PROJECT_VERSION}")
add_link_options(-fuse-ld=mold LINKER:--as-needed)
if(RIDGE_SANITIZER)
  add_compile_options(-fsanitize=${RIDGE_SANITIZER} -fno-sanitize-recover=all -D_GLIBCXX_ASSERTIONS)
  add_link_options(-fsanitize=${RIDGE_SANITIZER})
else()
  # Turns off the assertions of libraries. RIDGE_ASSERT is always on.
  add_compile_definitions(NDEBUG)
endif()

include(GNUInstallDirs)
include(cmake/Targets.cmake)
find_package(PkgConfig REQUIRED)

file(GLOB component_files CONFIGURE_DEPENDS src/*/CMakeLists.txt python/CMakeLists.txt packaging/CMakeLists.txt)
if(RIDGE_BUILD_TESTS)
  enable_testing()
  find_package(GTest REQUIRED)
  find_package(rapidcheck REQUIRED)
  file(GLOB_RECURSE test_files CONFIGURE_DEPENDS tests/CMakeLists.txt)
endif()
foreach(file IN LISTS component_files test_files)
  cmake_path(GET file PARENT_PATH directory)
  add_subdirectory(${directory})
endforeach()
