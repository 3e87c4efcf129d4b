foreach(name checker local_run interruption)
  add_test(NAME blackbox_${name}
           COMMAND ${test_interpreter} -m pytest -q -p no:cacheprovider ${CMAKE_CURRENT_SOURCE_DIR}/test_${name}.py)
  set_tests_properties(blackbox_${name} PROPERTIES
                       ENVIRONMENT "RIDGE_BUILD_DIRECTORY=${PROJECT_BINARY_DIR};PYTHONDONTWRITEBYTECODE=1")
endforeach()
set_tests_properties(blackbox_local_run PROPERTIES PROCESSORS 2)
