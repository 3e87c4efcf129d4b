ridge_add_test(backup ridge_admin ridge_client ridge_test_cluster)

# Expected to fail: see the known issues in README.md.
add_test(NAME known_issue_page_beyond_retention_limit
         COMMAND backup_test --gtest_also_run_disabled_tests
                 --gtest_filter=FullPageRetention.DISABLED_PageSurvivesTheLossOfItsOnlyCopy)
set_tests_properties(known_issue_page_beyond_retention_limit PROPERTIES
                     PASS_REGULAR_EXPRESSION "the page with one copy was lost")
add_test(NAME known_issue_surplus_change_log_copies
         COMMAND backup_test --gtest_also_run_disabled_tests
                 --gtest_filter=RepeatedRestore.DISABLED_RestartsAddNoCopiesOfPages)
set_tests_properties(known_issue_surplus_change_log_copies PROPERTIES
                     PASS_REGULAR_EXPRESSION "a restart added a copy")
