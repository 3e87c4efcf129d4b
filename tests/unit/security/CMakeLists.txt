ridge_add_test(security ridge_client ridge_admin ridge_test_cluster)

# Expected to fail: see the known issues in README.md. The shell keeps the abort from failing the test.
add_test(NAME known_issue_resync_aborts_on_damaged_layout
         COMMAND sh -c "$<TARGET_FILE:security_test> --gtest_also_run_disabled_tests \
                        --gtest_filter=InconsistentMetadata.DISABLED_ResyncSkips* || true")
set_tests_properties(known_issue_resync_aborts_on_damaged_layout PROPERTIES
                     PASS_REGULAR_EXPRESSION "assertion failed: .* has no copy of generation")
