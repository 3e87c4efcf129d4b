ridge_add_test(backup ridge_admin ridge_client ridge_test_cluster)

# Expected to fail: see the known issues in README.md.
add_test(NAME known_issue_file_in_discarded_directory
         COMMAND backup_test --gtest_also_run_disabled_tests
                 --gtest_filter=TwoShardIncarnations.DISABLED_FileInADiscardedDirectoryIsFreed)
set_tests_properties(known_issue_file_in_discarded_directory PROPERTIES
                     PASS_REGULAR_EXPRESSION "the unreachable file still exists")
