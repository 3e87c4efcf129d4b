ridge_add_test(save_log ridge_meta)

# Expected to fail: see the known issues in README.md.
add_test(NAME known_issue_mark_after_log_overflow
         COMMAND save_log_test --gtest_also_run_disabled_tests --gtest_filter=SaveLog.DISABLED_*)
set_tests_properties(known_issue_mark_after_log_overflow PROPERTIES
                     PASS_REGULAR_EXPRESSION "a new leader lacks the saved ranges")
