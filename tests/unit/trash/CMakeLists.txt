ridge_add_test(trash ridge_admin ridge_test_cluster)

# Expected to fail: see the known issues in README.md.
add_test(NAME known_issue_trash_order_across_partitioning
         COMMAND trash_test --gtest_also_run_disabled_tests
                 --gtest_filter=WrongClock.DISABLED_VersionsStayInOrderAcrossAPartitioning)
set_tests_properties(known_issue_trash_order_across_partitioning PROPERTIES
                     PASS_REGULAR_EXPRESSION "the older version is first")
