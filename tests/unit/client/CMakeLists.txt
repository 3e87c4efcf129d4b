ridge_add_test(client ridge_client ridge_admin ridge_test_cluster)

# Expected to fail: see the known issues in README.md.
add_test(NAME known_issue_frozen_lease_holder
         COMMAND client_test --gtest_also_run_disabled_tests --gtest_filter=Leases.DISABLED_EndWhenTheHostWasFrozen)
set_tests_properties(known_issue_frozen_lease_holder PROPERTIES
                     PASS_REGULAR_EXPRESSION "an expired lease answered a lookup")
add_test(NAME known_issue_recall_for_each_extension COMMAND client_test --gtest_also_run_disabled_tests
         --gtest_filter=ContentLeasing.DISABLED_SuccessiveExtensionsRecallAnIdleMountOnce)
set_tests_properties(known_issue_recall_for_each_extension PROPERTIES
                     PASS_REGULAR_EXPRESSION "each extension recalls the mount")
add_test(NAME known_issue_paused_upload COMMAND client_test --gtest_also_run_disabled_tests
                                                --gtest_filter=WholeFile.DISABLED_UnnamedFileOutlastsAPause)
set_tests_properties(known_issue_paused_upload PROPERTIES PASS_REGULAR_EXPRESSION "the pause has deleted the upload")
