/* Exclusive leases (src/meta/leases, src/client/file_writer_create.cc): one directory, a holder
 * that defers creates, and another client that looks names up and creates them with O_EXCL. Grants are delayed
 * and lost, and the holder may pause anywhere.
 * Properties: a name keeps the inode that a close or an O_EXCL create has confirmed, and one O_EXCL create of
 * a name succeeds at most. Without a timeout or a failover, a name is visible once its open has returned.
 *
 * Left out: Raft, the validity period (lease.pml), contents, and the removal of names. */

#define NAME_COUNT 2
#define MAX_RECALL_COUNT 3
#define HOLDER_INODE 1
#define OTHER_INODE 2

/* The shard. */
byte inode[NAME_COUNT];
bool is_leased, is_recalled, has_fault;
byte recall_sequence, released_sequence;

/* The holder, and a grant on its way there. */
bool is_exclusive, has_grant;
byte processed_sequence, grant_sequence;
bool is_opened[NAME_COUNT], is_deferred[NAME_COUNT];

byte confirmed_inode[NAME_COUNT], exclusive_create_count[NAME_COUNT];

inline confirm_inode(name) {
  assert(confirmed_inode[name] == 0 || confirmed_inode[name] == inode[name]);
  confirmed_inode[name] = inode[name]
}

inline count_exclusive_create(name) {
  exclusive_create_count[name]++;
  assert(exclusive_create_count[name] == 1)
}

inline create_exclusively(name, new_inode) {
  inode[name] = new_inode;
  count_exclusive_create(name);
  confirm_inode(name)
}

#define MAY_DEFER (is_exclusive && !is_opened[_pid] && (inode[_pid] == 0 || has_fault))
#ifdef BUG_NO_RECALL
#define MAY_SERVE_OTHERS true
#else
#define MAY_SERVE_OTHERS (!is_leased)
#endif

active [NAME_COUNT] proctype name_user() {
  do
  :: d_step { MAY_DEFER -> is_opened[_pid] = true; is_deferred[_pid] = true }
#ifdef BUG_DEFER_EXCLUSIVE_CREATE
  :: d_step { MAY_DEFER -> is_opened[_pid] = true; is_deferred[_pid] = true; count_exclusive_create(_pid) }
#endif
  :: d_step { !is_opened[_pid] && inode[_pid] == 0 -> is_opened[_pid] = true; create_exclusively(_pid, HOLDER_INODE) }
  /* The deferred create arrives, and its close returns. */
  :: d_step {
      is_deferred[_pid] -> is_deferred[_pid] = false;
#ifdef BUG_LATE_CREATE_REPLACES
      inode[_pid] = 0;
#endif
      inode[_pid] = (inode[_pid] == 0 -> HOLDER_INODE : inode[_pid]);
      confirm_inode(_pid)
    }
  :: d_step { MAY_SERVE_OTHERS -> assert(inode[_pid] != 0 || !is_opened[_pid] || has_fault) }
  :: d_step { MAY_SERVE_OTHERS && inode[_pid] == 0 -> create_exclusively(_pid, OTHER_INODE) }
  od
}

active proctype holder() {
  do
  :: d_step {
      has_grant -> has_grant = false;
#ifdef BUG_ACCEPT_RECALLED_GRANT
      is_exclusive = true
#else
      is_exclusive = grant_sequence >= processed_sequence
#endif
    }
  :: has_grant = false
  :: d_step { processed_sequence < recall_sequence -> processed_sequence++; is_exclusive = false }
  :: d_step {
#ifndef BUG_RELEASE_BEFORE_CREATE
      !is_deferred[0] && !is_deferred[1] ->
#endif
      released_sequence = processed_sequence
    }
  od
}

active proctype shard() {
  do
  :: d_step { !is_recalled && !has_grant -> is_leased = true; has_grant = true; grant_sequence = recall_sequence }
  :: d_step { is_leased && !is_recalled && recall_sequence < MAX_RECALL_COUNT -> is_recalled = true; recall_sequence++ }
  :: d_step { is_recalled && released_sequence == recall_sequence -> is_leased = false; is_recalled = false }
  /* The wait for the holder ends, or a new leader starts without leases. */
  :: d_step { is_leased -> is_leased = false; is_recalled = false; has_fault = true }
  od
}
