ridge_add_test(security ridge_client ridge_admin ridge_test_cluster)

# Expected to fail: see the known issues in README.md.
add_test(NAME known_issue_failed_check_in_each_term
         COMMAND security_test --gtest_also_run_disabled_tests
                 --gtest_filter=InconsistentMetadata.DISABLED_ShardServesBesideADamagedRecordOfNoFile)
set_tests_properties(known_issue_failed_check_in_each_term PROPERTIES
                     PASS_REGULAR_EXPRESSION "is unavailable: found no leader of metadata shard 1(. meta-[0-9:]+ running, but not the leader)+")
add_test(NAME known_issue_blobs_of_damaged_inode
         COMMAND security_test --gtest_also_run_disabled_tests
                 --gtest_filter=MutatedRecord.DISABLED_RemovalOfADamagedInodeDeletesItsBlobs)
set_tests_properties(known_issue_blobs_of_damaged_inode PROPERTIES PASS_REGULAR_EXPRESSION "the grants keep")
