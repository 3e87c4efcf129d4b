if(RIDGE_SANITIZER)
  # These load the libraries into programs that lack the sanitizer's runtime.
  set(exclusion --ignore-glob=${CMAKE_CURRENT_SOURCE_DIR}/*_package.py)
endif()
# conftest.py chooses the number of workers. CTest lowers PROCESSORS to its own job count.
add_test(NAME integration
         COMMAND ${test_interpreter} -m pytest --numprocesses auto --durations 10 -q -p no:cacheprovider
                 -m "not slow" ${exclusion} ${CMAKE_CURRENT_SOURCE_DIR})
set_tests_properties(integration PROPERTIES
                     ENVIRONMENT "RIDGE_BUILD_DIRECTORY=${PROJECT_BINARY_DIR};PYTHONDONTWRITEBYTECODE=1"
                     PROCESSORS 12 TIMEOUT 3600)
