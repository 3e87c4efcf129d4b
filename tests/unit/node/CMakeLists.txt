ridge_add_test(node ridge_admin ridge_test_cluster)

# Expected to fail: see the known issues in README.md.
add_test(NAME known_issue_old_sole_voter_collects_blobs
         COMMAND node_test --gtest_also_run_disabled_tests --gtest_filter=OldSoleVoter.DISABLED_*)
set_tests_properties(known_issue_old_sole_voter_collects_blobs PROPERTIES
                     PASS_REGULAR_EXPRESSION "/b[0-9]: bytes .* are unavailable")
