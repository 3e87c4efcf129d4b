ridge_add_test(backup ridge_admin ridge_client ridge_test_cluster)

# Expected to fail: see the known issues in README.md.
function(ridge_add_backup_known_issue name test_name failure_message)
  add_test(NAME known_issue_${name}
           COMMAND backup_test --gtest_also_run_disabled_tests --gtest_filter=*.DISABLED_${test_name})
  set_tests_properties(known_issue_${name} PROPERTIES PASS_REGULAR_EXPRESSION "${failure_message}")
endfunction()

ridge_add_backup_known_issue(root_override_reuses_target_ids RootOverrideReusesNoTargetId
                             "an empty disk got a target id that a shard references")
ridge_add_backup_known_issue(override_stops_change_log OverrideContinuesTheChangeLogOfAFirstBackup
                             "the change log stopped at the override")
ridge_add_backup_known_issue(old_disk_blocks_restored_majority
                             RestoredMajorityElectsALeaderDespiteADiskOfAnEarlierRestore
                             "the restored majority has no leader")
ridge_add_backup_known_issue(override_leaves_dangling_entry EntryOfADiscardedDirectoryIsListedAndRemovable
                             "a dangling entry cannot be removed")
