/* Read leases (src/meta/leases/metadata_lease_table.cc, src/client/namespace/lease_cache.cc): one holder, one leased value, a
 * writer, and changes of leader. Replies are delayed, reordered and lost, and the client may pause anywhere.
 * Property: a cached read is never older than a value that has been revealed.
 *
 * Time is abstract. `is_timely` says that a period that began with a request has not ended at the client, and
 * the shard's longer period can end only after that. Left out: Raft (a grant comes from the present leader),
 * name sets, cross-shard transactions and the fixed lifetime of a lease. */

#ifndef MAX_VALUE
#define MAX_VALUE 2
#endif
#ifndef MAX_TERM
#define MAX_TERM 2
#endif
#define CALL_COUNT 2

typedef Call {
  bool is_pending;
  bool is_timely;
  bool has_value;  /* False for a renewal. */
  byte value;
  byte holder;
  byte recall_sequence;
  byte holder_change_count
}
Call calls[CALL_COUNT];

/* The shard. The holder's id is the term. */
byte value, revealed_value, recall_sequence, acknowledged_sequence;
byte term = 1;
bool is_leased, is_holder_valid, has_failover_barrier;
byte barrier_sequence;

/* The client. `validity_*` describe the grant that last extended its validity. */
byte holder, holder_change_count, processed_sequence, cached_value;
bool is_cached, is_valid;
byte validity_sequence;

#define IS_TIMELY(index, condition) (calls[index].is_pending && calls[index].is_timely && calls[index].condition)
#define HAS_TIMELY_CALL(condition) (IS_TIMELY(0, condition) || IS_TIMELY(1, condition))

inline clear_call(call) {
  call.is_pending = false; call.is_timely = false; call.has_value = false; call.value = 0;
  call.holder = 0; call.recall_sequence = 0; call.holder_change_count = 0
}

inline grant(call, with_value) {
  call.is_pending = true; call.is_timely = true; call.has_value = with_value; call.value = value;
  call.holder = term; call.recall_sequence = recall_sequence; call.holder_change_count = holder_change_count;
  is_holder_valid = true;
  is_leased = is_leased || with_value
}

inline accept_grant(call) {
  if
  :: call.holder != holder && call.holder_change_count == holder_change_count ->
#ifndef BUG_KEEP_CACHE_OF_OLD_HOLDER
    is_cached = false;
#endif
    holder = call.holder; holder_change_count++; processed_sequence = call.recall_sequence; is_valid = false
  :: else
  fi;
  if
  :: (call.holder == holder && call.is_timely
#ifndef BUG_RENEW_BEFORE_RECALLS
     && call.recall_sequence <= processed_sequence
#endif
    ) -> is_valid = true; validity_sequence = call.recall_sequence
  :: else
  fi;
  if
  :: (call.holder == holder && call.has_value
#ifndef BUG_ACCEPT_RECALLED_GRANT
     && call.recall_sequence >= processed_sequence
#endif
    ) -> is_cached = true; cached_value = call.value
  :: else
  fi
}

active [CALL_COUNT] proctype caller() {
  do
  :: d_step { !calls[_pid].is_pending -> grant(calls[_pid], true) }
  :: d_step { !calls[_pid].is_pending -> grant(calls[_pid], false) }
  :: d_step { calls[_pid].is_pending -> accept_grant(calls[_pid]); clear_call(calls[_pid]) }
  :: d_step { clear_call(calls[_pid]) }
  :: calls[_pid].is_timely = false
  od
}

active proctype client() {
  do
  :: d_step { is_cached && is_valid -> assert(cached_value >= revealed_value) }
  :: d_step { is_valid -> is_valid = false }
  :: d_step { holder == term && processed_sequence < recall_sequence -> processed_sequence++; is_cached = false }
  :: d_step { holder == term -> acknowledged_sequence = processed_sequence }
  od
}

active proctype shard() {
  do
  :: d_step {
      value < MAX_VALUE -> value++;
      if
      :: is_leased ->
        is_leased = false; recall_sequence++;
        barrier_sequence = (is_holder_valid -> recall_sequence : barrier_sequence)
      :: else
      fi
    }
  /* The barrier's deadline covers the grants before the recall, and no later one. */
  :: d_step {
      acknowledged_sequence >= barrier_sequence ||
      (!(is_valid && validity_sequence < barrier_sequence) &&
       !HAS_TIMELY_CALL(recall_sequence < barrier_sequence)) -> barrier_sequence = 0
    }
  :: d_step { !is_valid && !HAS_TIMELY_CALL(holder == term) -> is_holder_valid = false }
  :: d_step { barrier_sequence == 0 && !has_failover_barrier -> revealed_value = value }
  :: d_step {
      term < MAX_TERM -> term++;
#ifndef BUG_NO_FAILOVER_WAIT
      has_failover_barrier = has_failover_barrier || is_holder_valid;
#endif
      is_leased = false; is_holder_valid = false;
      recall_sequence = 0; acknowledged_sequence = 0; barrier_sequence = 0
    }
  :: d_step { !(is_valid && holder < term) && !HAS_TIMELY_CALL(holder < term) -> has_failover_barrier = false }
  od
}
