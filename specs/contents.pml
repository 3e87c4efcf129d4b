/* Content leases (src/meta/leases/content_lease_table.cc, src/client/namespace/content_leases.cc): a mount with one open file
 * whose page the kernel uses without asking, a writer, changes of leader, and expiry of the mount's session.
 * Property: once a save has returned, the kernel has no older page.
 *
 * Time is abstract, as in lease.pml. The mount's process runs, so it drops the page before the shard's longer
 * period ends. Messages are delayed and lost. Left out: Raft (a reply comes from the present leader), and the
 * kernel's cached size. */

#ifndef MAX_VALUE
#define MAX_VALUE 2
#endif
#ifndef MAX_TERM
#define MAX_TERM 3
#endif

/* The shard. The holder's id is the term. A save waits for the recall `file_barrier`, and for `shard_barrier`,
 * which tells the mount that the shard does not know its open files. */
byte value, saved_value, recall_sequence, reopen_sequence, file_barrier, shard_barrier;
byte term = 1;
bool has_page_lease = true; /* The shard knows that the file is open, and has not recalled it since. */
bool is_holder_valid, has_failover_barrier, has_session_expired;

/* The mount. `validity_*` describe the renewal that last extended its validity. */
byte holder, received_sequence, known_value, page_value, fill_value;
bool is_valid, has_page, is_filling, must_drop, must_reopen;
bool is_page_leased = true;
byte validity_holder, validity_sequence;

/* The replies in flight. */
bool is_renewal_pending, is_renewal_timely, is_reopen_pending, is_page_lease_pending;
byte renewal_holder, renewal_sequence, reopened_value;

/* A renewal from before the recall `sequence` may still let the mount keep a page. */
#define MAY_RELY_ON_RENEWAL(sequence) \
  ((is_valid && (validity_holder < term || validity_sequence < sequence)) || \
   (is_renewal_timely && renewal_holder == term && renewal_sequence < sequence))
#define MAY_RELY_ON_EARLIER_TERM \
  ((is_valid && validity_holder < term) || (is_renewal_timely && renewal_holder < term))

inline begin_reopen() { must_reopen = true; is_reopen_pending = false; reopened_value = 0 }

inline clear_renewal() {
  is_renewal_pending = false; is_renewal_timely = false; renewal_holder = 0; renewal_sequence = 0
}

active proctype kernel() {
  do
  :: d_step { has_page -> assert(page_value >= saved_value) }
  :: d_step {
      (!has_page && !is_filling
#ifndef BUG_FILL_WITHOUT_LEASE
       && is_valid
#endif
      ) -> is_filling = true; fill_value = value;
#ifndef BUG_FILL_WITHOUT_PAGE_LEASE
      is_page_lease_pending = !is_page_leased; has_page_lease = has_page_lease || !is_page_leased
#endif
    }
  :: d_step { is_filling && is_valid -> is_filling = false; has_page = true; page_value = fill_value; fill_value = 0 }
  /* A drop waits for a fill and removes its page, or makes it read again. */
  :: d_step { must_drop -> must_drop = false; has_page = false; is_filling = false; page_value = 0; fill_value = 0 }
  od
}

active proctype mount() {
  do
  :: d_step {
      !is_renewal_pending -> is_renewal_pending = true; is_renewal_timely = true;
      renewal_holder = term; renewal_sequence = recall_sequence; is_holder_valid = true
    }
  :: d_step { is_renewal_pending -> clear_renewal() }
  :: d_step {
      is_renewal_pending && renewal_holder != holder ->
      holder = renewal_holder; received_sequence = renewal_sequence; begin_reopen()
    }
  :: d_step {
      (is_renewal_timely && renewal_holder == holder
#ifndef BUG_RENEW_BEFORE_RECALLS
       && renewal_sequence <= received_sequence
#endif
#ifndef BUG_RENEW_BEFORE_REOPEN
       && !must_reopen
#endif
      ) -> is_valid = true; validity_holder = holder; validity_sequence = renewal_sequence; clear_renewal()
    }
  :: is_renewal_timely = false
  :: d_step { is_page_lease_pending -> is_page_lease_pending = false; is_page_leased = true }
  :: d_step {
      is_valid -> is_valid = false; validity_holder = 0; validity_sequence = 0; is_filling = false; fill_value = 0;
#ifndef BUG_KEEP_PAGES_AFTER_EXPIRY
      must_drop = true
#endif
    }
  :: d_step {
      holder == term && received_sequence < recall_sequence -> received_sequence++;
      if
      :: received_sequence == reopen_sequence -> begin_reopen()
      :: else ->
#ifndef BUG_PAGE_LEASE_OVERTAKES_RECALL
        is_page_lease_pending = false;
#endif
        must_drop = true; is_page_leased = false
      fi
    }
  :: d_step { must_reopen && !is_reopen_pending -> is_reopen_pending = true; has_page_lease = true; reopened_value = value }
  :: d_step {
      is_reopen_pending -> must_drop = must_drop || reopened_value != known_value; known_value = reopened_value;
      is_reopen_pending = false; must_reopen = false; reopened_value = 0
    }
  /* The acknowledgement. */
  :: d_step {
      (holder == term
#ifndef BUG_ACKNOWLEDGE_BEFORE_DROP
       && !must_drop
#endif
      ) ->
      file_barrier = (received_sequence >= file_barrier && !must_reopen -> 0 : file_barrier);
      shard_barrier = (received_sequence >= shard_barrier && !must_reopen -> 0 : shard_barrier);
      has_failover_barrier = has_failover_barrier && must_reopen
    }
  od
}

active proctype shard() {
  do
  :: d_step {
      value < MAX_VALUE -> value++;
      if
      :: has_page_lease ->
        has_page_lease = false; recall_sequence++; file_barrier = (is_holder_valid -> recall_sequence : file_barrier)
      :: else
      fi
    }
  :: d_step { file_barrier == 0 && shard_barrier == 0 && !has_failover_barrier -> saved_value = value }
  /* The deadlines. */
  :: d_step { !must_drop && !MAY_RELY_ON_RENEWAL(file_barrier) -> file_barrier = 0 }
  :: d_step { !must_drop && !MAY_RELY_ON_RENEWAL(shard_barrier) -> shard_barrier = 0 }
  :: d_step { !must_drop && !MAY_RELY_ON_RENEWAL(255) -> is_holder_valid = false }
  :: d_step { !must_drop && !MAY_RELY_ON_EARLIER_TERM -> has_failover_barrier = false }
  :: d_step {
      !has_session_expired -> has_session_expired = true; has_page_lease = false;
#ifndef BUG_NO_RECALL_AT_SESSION_EXPIRY
      recall_sequence++; reopen_sequence = recall_sequence;
      shard_barrier = (is_holder_valid -> recall_sequence : 0)
#endif
    }
  :: d_step {
      term < MAX_TERM -> term++;
#ifndef BUG_NO_FAILOVER_WAIT
      has_failover_barrier = has_failover_barrier || is_holder_valid;
#endif
      has_page_lease = false; is_holder_valid = false;
      recall_sequence = 0; reopen_sequence = 0; file_barrier = 0; shard_barrier = 0
    }
  od
}
