foreach(name checker local_run interruption)
  add_test(NAME blackbox_${name}
           COMMAND ${test_interpreter} -m pytest -q -p no:cacheprovider ${CMAKE_CURRENT_SOURCE_DIR}/test_${name}.py)
  set_tests_properties(blackbox_${name} PROPERTIES
                       ENVIRONMENT "RIDGE_BUILD_DIRECTORY=${PROJECT_BINARY_DIR};PYTHONDONTWRITEBYTECODE=1")
endforeach()
set_tests_properties(blackbox_local_run PROPERTIES PROCESSORS 2)

# blackbox_local_run has leases on every second mount. Here the mounts recall each other's leases.
add_test(NAME blackbox_leases
         COMMAND ${test_interpreter} -m pytest -q -p no:cacheprovider ${CMAKE_CURRENT_SOURCE_DIR}/test_local_run.py)
set_tests_properties(blackbox_leases PROPERTIES
                     ENVIRONMENT "RIDGE_BUILD_DIRECTORY=${PROJECT_BINARY_DIR};PYTHONDONTWRITEBYTECODE=1;RIDGE_TEST_MOUNT_MODE=leases"
                     PROCESSORS 2)
