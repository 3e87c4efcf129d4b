ridge_add_test(backup ridge_admin ridge_client ridge_test_cluster)

# Expected to fail: see the known issues in README.md.
add_test(NAME known_issue_two_entries_after_override
         COMMAND backup_test --gtest_also_run_disabled_tests
                 --gtest_filter=TwoShardIncarnations.DISABLED_DirectoryHasOneEntryBeforeFsck)
set_tests_properties(known_issue_two_entries_after_override PROPERTIES
                     PASS_REGULAR_EXPRESSION "the directory has two entries")
