ridge_add_test(security ridge_client ridge_admin ridge_test_cluster)

# Expected to fail: see the known issues in README.md.
add_test(NAME known_issue_failed_check_in_each_term
         COMMAND security_test --gtest_also_run_disabled_tests
                 --gtest_filter=InconsistentMetadata.DISABLED_ShardServesBesideADamagedRecordOfNoFile)
set_tests_properties(known_issue_failed_check_in_each_term PROPERTIES
                     PASS_REGULAR_EXPRESSION "the shard of the damaged record is unavailable")
add_test(NAME known_issue_undecodable_inode_stays
         COMMAND security_test --gtest_also_run_disabled_tests
                 --gtest_filter=InconsistentMetadata.DISABLED_InodeThatDoesNotDecodeCanBeRemoved)
set_tests_properties(known_issue_undecodable_inode_stays PROPERTIES
                     PASS_REGULAR_EXPRESSION "the metadata of inode [0-9]+ is inconsistent")
add_test(NAME known_issue_damaged_counter_refuses_writes
         COMMAND security_test --gtest_also_run_disabled_tests
                 --gtest_filter=MutatedRecord.DISABLED_WrongDeferredBytesAffectNoOtherFile)
set_tests_properties(known_issue_damaged_counter_refuses_writes PROPERTIES
                     PASS_REGULAR_EXPRESSION "/later: .* no space")
add_test(NAME known_issue_invalid_inode_blocks_resync_wait
         COMMAND security_test --gtest_also_run_disabled_tests
                 --gtest_filter=MutatedRecord.DISABLED_InvalidInodeLeavesTheResyncQueue)
set_tests_properties(known_issue_invalid_inode_blocks_resync_wait PROPERTIES
                     PASS_REGULAR_EXPRESSION "the wait for resync includes the invalid inode")
