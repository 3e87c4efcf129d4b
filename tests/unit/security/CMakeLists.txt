ridge_add_test(security ridge_client ridge_admin ridge_test_cluster)

# Expected to fail: see the known issues in README.md.
add_test(NAME known_issue_keys_fill_lease_table
         COMMAND security_test --gtest_also_run_disabled_tests
                 --gtest_filter=UserKey.DISABLED_SeveralKeysCannotFillTheTableOfLeaseHolders)
set_tests_properties(known_issue_keys_fill_lease_table PROPERTIES
                     PASS_REGULAR_EXPRESSION "a key without leases was refused")
