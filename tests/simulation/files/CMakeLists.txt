ridge_add_test(files ridge_admin ridge_test_cluster)

add_test(NAME known_issue_enospc_beside_slow_disk
         COMMAND files_test --gtest_also_run_disabled_tests
                 --gtest_filter=FullCluster.DISABLED_WritersWaitForRebalancingToAVerySlowDisk)
set_tests_properties(known_issue_enospc_beside_slow_disk PROPERTIES
                     PASS_REGULAR_EXPRESSION "ENOSPC beside free space")
add_test(NAME known_issue_slow_leader COMMAND files_test --gtest_also_run_disabled_tests
         --gtest_filter=Latency.DISABLED_NodeWithoutCpuTimeStopsLeading)
set_tests_properties(known_issue_slow_leader PROPERTIES PASS_REGULAR_EXPRESSION "the slow node still leads")
