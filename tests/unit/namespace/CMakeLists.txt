ridge_add_test(namespace ridge_client ridge_test_cluster)

# Expected to fail: see the known issues in README.md.
add_test(NAME known_issue_create_after_stall
         COMMAND namespace_test --gtest_also_run_disabled_tests
                 --gtest_filter=Sessions.DISABLED_NameReservationSurvivesAStall)
set_tests_properties(known_issue_create_after_stall PROPERTIES
                     PASS_REGULAR_EXPRESSION "another client created the reserved name")
