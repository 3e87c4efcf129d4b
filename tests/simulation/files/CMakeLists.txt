ridge_add_test(files ridge_admin ridge_test_cluster)

add_test(NAME known_issue_unprotected_immediate_put
         COMMAND files_test --gtest_also_run_disabled_tests
                 --gtest_filter=InterruptedUpload.DISABLED_ImmediatePutIsProtectedWhenItReturns)
set_tests_properties(known_issue_unprotected_immediate_put PROPERTIES
                     PASS_REGULAR_EXPRESSION "the put returned unprotected")
