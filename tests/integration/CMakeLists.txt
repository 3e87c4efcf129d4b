# Each worker runs a cluster of up to 20 processes, so one worker gets two cores.
cmake_host_system_information(RESULT core_count QUERY NUMBER_OF_LOGICAL_CORES)
math(EXPR worker_count "(${core_count} + 1) / 2")
if(worker_count GREATER 12)
  set(worker_count 12)
endif()

add_test(NAME integration
         COMMAND /usr/bin/python3 -m pytest --numprocesses ${worker_count} --durations 10 -q -p no:cacheprovider
                 ${CMAKE_CURRENT_SOURCE_DIR})
set_tests_properties(integration PROPERTIES
                     ENVIRONMENT "RIDGE_BUILD_DIRECTORY=${PROJECT_BINARY_DIR};PYTHONDONTWRITEBYTECODE=1"
                     PROCESSORS ${worker_count} TIMEOUT 3600)
