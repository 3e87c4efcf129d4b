ridge_add_test(storage ridge_storage ridge_test_cluster)

# Expected to fail: see the known issues in README.md.
add_test(NAME known_issue_corruption_on_unwritable_disk
         COMMAND storage_test --gtest_also_run_disabled_tests
                 --gtest_filter=DamageRestart.DISABLED_BlobOfAnUnwritableDiskStaysDamaged)
set_tests_properties(known_issue_corruption_on_unwritable_disk PROPERTIES
                     PASS_REGULAR_EXPRESSION "the corrupt blob counts as intact")
