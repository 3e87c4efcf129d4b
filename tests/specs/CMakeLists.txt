# Adds a test that searches specs/MODEL.pml. The remaining arguments are macro definitions.
function(add_model_test name model expected_result)
  list(TRANSFORM ARGN PREPEND -D)
  add_test(NAME spec_${model}_${name}
           COMMAND ${PROJECT_SOURCE_DIR}/specs/check ${PROJECT_SOURCE_DIR}/specs/${model}.pml
                   ${expected_result} ${ARGN})
  set_tests_properties(spec_${model}_${name} PROPERTIES ENVIRONMENT CC=${CMAKE_C_COMPILER} LABELS specs)
endfunction()

add_model_test(three_nodes restart holds)
add_model_test(two_restarts restart holds MAX_RESTARTS=2 MAX_LOG=1)
add_model_test(five_nodes restart holds NODE_COUNT=5 MAX_LOG=1 MAX_TERM=3 CANDIDATES=4)
foreach(bug NO_RECOVERY MAJORITY_HANDSHAKE STALE_MATCH NO_ADMISSION_ENTRY NO_FENCE NO_VOTE_FLOOR)
  string(TOLOWER ${bug} name)
  add_model_test(bug_${name} restart fails BUG_${bug})
endforeach()
set(growth_bounds GROWTH OLD_NODES=1 MAX_RESTARTS=2 MAX_LOG=1)
add_model_test(growth restart holds ${growth_bounds})
add_model_test(bug_sole_voter_replaces_logs restart fails BUG_SOLE_VOTER_REPLACES_LOGS ${growth_bounds})
set(witness_bounds WITNESSES NODE_COUNT=4 MAX_LOG=1 MAX_TERM=3 MAX_RESTARTS=2 CANDIDATES=8)
add_model_test(witnesses restart holds ${witness_bounds} OLD_NODES=6)
add_model_test(witnesses_and_old_leader restart holds ${witness_bounds})
add_model_test(bug_no_witness restart fails BUG_NO_WITNESS ${witness_bounds} OLD_NODES=6)
add_model_test(bug_record_while_recovering restart fails BUG_RECORD_WHILE_RECOVERING ${witness_bounds} OLD_NODES=6)
set(missing_bounds MISSING_REPLICA NODE_COUNT=4 MAX_LOG=1 MAX_TERM=3 MAX_RESTARTS=2 CANDIDATES=8 OLD_NODES=6)
add_model_test(missing_replica restart holds ${missing_bounds})
add_model_test(bug_silent_voter_counts_as_missing restart fails BUG_SILENT_VOTER_COUNTS_AS_MISSING ${missing_bounds})

add_model_test(one_holder lease holds)
foreach(bug ACCEPT_RECALLED_GRANT KEEP_CACHE_OF_OLD_HOLDER NO_FAILOVER_WAIT RENEW_BEFORE_RECALLS)
  string(TOLOWER ${bug} name)
  add_model_test(bug_${name} lease fails BUG_${bug})
endforeach()

add_model_test(one_mount contents holds)
foreach(bug ACKNOWLEDGE_BEFORE_DROP FILL_WITHOUT_LEASE FILL_WITHOUT_PAGE_LEASE KEEP_PAGES_AFTER_EXPIRY
            NO_FAILOVER_WAIT NO_RECALL_AT_SESSION_EXPIRY RENEW_BEFORE_RECALLS RENEW_BEFORE_REOPEN)
  string(TOLOWER ${bug} name)
  add_model_test(bug_${name} contents fails BUG_${bug})
endforeach()
add_model_test(three_writes contents holds MAX_VALUE=3 MAX_TERM=2)
add_model_test(bug_page_lease_overtakes_recall contents fails BUG_PAGE_LEASE_OVERTAKES_RECALL MAX_VALUE=3
               MAX_TERM=2)

add_model_test(two_writers layout holds WORKER_COUNT=1)
add_model_test(two_workers layout holds WRITER_COUNT=1)
add_model_test(two_writers_and_two_workers layout holds HAS_SECOND_COPY=0)
foreach(bug CLIENT_PICKS_PRIMARY COLLECT_OPEN_GRANT COMMIT_CLOSED_GRANT FOLD_DROPS_PATCHES
            PARITY_OUTLIVES_LAYER PATCH_ON_STALE_COPY PATCH_WITHOUT_BASE
            RESYNC_LABELS_CURRENT SPLIT_FROM_CACHE SPLIT_UNCONFIRMED)
  string(TOLOWER ${bug} name)
  add_model_test(bug_${name} layout fails BUG_${bug})
endforeach()
add_model_test(bug_no_repair_checksum layout fails BUG_NO_REPAIR_CHECKSUM WORKER_COUNT=1 HAS_SECOND_COPY=0)
add_model_test(bug_no_unit_set_check layout fails BUG_NO_UNIT_SET_CHECK WRITER_COUNT=1 HAS_SECOND_COPY=0)

add_model_test(ancestor_copies paths holds)
foreach(bug ACKNOWLEDGE_BEFORE_COMMIT KEEP_LATE_COPY OLD_LEADER_ACKNOWLEDGES OLD_LEADER_ANSWERS OVERRIDE_KEEPS_COPIES
            WATCH_DURING_REVOCATION WATCH_LOCKED_DIRECTORY WATCHERS_NOT_STORED)
  string(TOLOWER ${bug} name)
  add_model_test(bug_${name} paths fails BUG_${bug})
endforeach()
add_model_test(client_epochs paths holds CLIENT_EPOCHS)
add_model_test(bug_epoch_not_refused paths fails CLIENT_EPOCHS BUG_EPOCH_NOT_REFUSED)
add_model_test(bug_release_before_reply paths fails CLIENT_EPOCHS BUG_RELEASE_BEFORE_REPLY)
