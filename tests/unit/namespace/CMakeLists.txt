ridge_add_test(namespace ridge_client ridge_test_cluster)

# Expected to fail: see the known issues in README.md.
add_test(NAME known_issue_new_open_of_silent_client
         COMMAND namespace_test --gtest_also_run_disabled_tests
                 --gtest_filter=Sessions.DISABLED_NewOpenOfASilentClientSurvivesAFailover)
set_tests_properties(known_issue_new_open_of_silent_client PROPERTIES
                     PASS_REGULAR_EXPRESSION "an open file was deleted")
add_test(NAME known_issue_clock_set_back
         COMMAND namespace_test --gtest_also_run_disabled_tests
                 --gtest_filter=Sessions.DISABLED_ClientWhoseClockIsSetBackGetsNoError)
set_tests_properties(known_issue_clock_set_back PROPERTIES
                     PASS_REGULAR_EXPRESSION "the request was refused as expired")
add_test(NAME known_issue_create_after_stall
         COMMAND namespace_test --gtest_also_run_disabled_tests
                 --gtest_filter=Sessions.DISABLED_NameReservationSurvivesAStall)
set_tests_properties(known_issue_create_after_stall PROPERTIES
                     PASS_REGULAR_EXPRESSION "another client created the reserved name")
