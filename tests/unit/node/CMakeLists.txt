ridge_add_test(node ridge_admin ridge_test_cluster)

# Expected to fail: see the known issues in README.md.
add_test(NAME known_issue_relay_on_slow_link
         COMMAND node_test --gtest_also_run_disabled_tests
                 --gtest_filter=Connection.DISABLED_RelayedCallWaitsForTheLinkOfItsRelay)
set_tests_properties(known_issue_relay_on_slow_link PROPERTIES
                     PASS_REGULAR_EXPRESSION "a relayed call has timed out during its transfer")
