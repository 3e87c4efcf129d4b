ridge_add_test(backup ridge_admin ridge_client ridge_test_cluster)

# Expected to fail: see the known issues in README.md.
add_test(NAME known_issue_old_disk_after_clock_step
         COMMAND backup_test --gtest_also_run_disabled_tests
                 --gtest_filter=Incarnations.DISABLED_DiskOfAnEarlierRestoreLosesIfTheClocksAreBehind)
set_tests_properties(known_issue_old_disk_after_clock_step PROPERTIES
                     PASS_REGULAR_EXPRESSION "the disk of the earlier restore won")
