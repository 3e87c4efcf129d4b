ridge_add_test(security ridge_client ridge_admin ridge_test_cluster)

# Expected to fail: see the known issues in README.md.
add_test(NAME known_issue_earlier_bytes_of_a_blob
         COMMAND security_test --gtest_also_run_disabled_tests
                 --gtest_filter=EarlierContents.DISABLED_NewReaderCannotReadTheTruncatedBytesOfABlob)
set_tests_properties(known_issue_earlier_bytes_of_a_blob PROPERTIES
                     PASS_REGULAR_EXPRESSION "a new reader got truncated bytes")
