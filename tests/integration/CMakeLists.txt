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

# The test above has the mode noleases. These files cover the lookups and caches that leases change.
set(lease_tests acls cached_paths files moved_directories names overwrites random_operations removed_names rename_races)
list(TRANSFORM lease_tests REPLACE "(.+)" "${CMAKE_CURRENT_SOURCE_DIR}/mount/test_mount_\\1.py")
add_test(NAME integration_leases
         COMMAND ${test_interpreter} -m pytest --numprocesses 6 -q -p no:cacheprovider -m "not slow" ${lease_tests})
set_tests_properties(integration_leases PROPERTIES
                     ENVIRONMENT "RIDGE_BUILD_DIRECTORY=${PROJECT_BINARY_DIR};PYTHONDONTWRITEBYTECODE=1;RIDGE_TEST_MOUNT_MODE=leases"
                     PROCESSORS 6 TIMEOUT 3600)
