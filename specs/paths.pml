/* Cached paths (src/meta/namespace/ancestor_copies.cc and directory_watchers.cc). A directory is on the owner
 * shard. Its value stands for its name, mode and owner, and a change flips it, so it can be renamed away and
 * back. A client sends any value that it has ever cached to the last shard, which has an old and a new leader.
 * Messages are delayed and lost, any process may pause anywhere, and there is no clock.
 * Property: when a request that passed its validation commits, or is answered, the directory has the assumed
 * value.
 *
 * -DCLIENT_EPOCHS checks the alternative instead (journal/470-validated-paths.md): the owner recalls the client's
 * cache, and gives up on a silent client once the last shard refuses its epoch.
 *
 * Left out: Raft, further directories and shards, and the entry that an override leaves without its inode. */

#define NONE 2
#define MAX_CHANGE_COUNT 3

/* The owner. A prepared cross-shard transaction locks the directory. */
bit value;
byte change_count;
bool is_locked;
/* The last shard. Only the leader of `term` can commit a write or confirm a read. */
bit term;
byte uncommitted_value[2] = NONE;

inline commit_request(leader) {
  assert(uncommitted_value[leader] == value);
  uncommitted_value[leader] = NONE
}

#ifdef BUG_OLD_LEADER_ANSWERS
#define MAY_COMMIT(leader) true
#else
#define MAY_COMMIT(leader) (leader == term)
#endif
#ifdef BUG_OLD_LEADER_ACKNOWLEDGES
#define IS_LEADER(leader) (leader <= term)
#else
#define IS_LEADER(leader) (leader == term)
#endif
#ifdef BUG_ACKNOWLEDGE_BEFORE_COMMIT
#define MAY_ACKNOWLEDGE(leader) IS_LEADER(leader)
#else
#define MAY_ACKNOWLEDGE(leader) (IS_LEADER(leader) && uncommitted_value[leader] == NONE)
#endif

#ifndef CLIENT_EPOCHS

bool is_watched;                     /* Durable. */
bool is_blocked, is_acknowledged;    /* In the memory of the owner's leader. */
bool is_overridden, was_overridden;
byte copy[2] = NONE, watch_reply[2] = NONE;
bool is_fetching[2], is_slot_dropped[2];

inline drop_copy(leader) {
  copy[leader] = NONE;
#ifndef BUG_KEEP_LATE_COPY
  is_slot_dropped[leader] = is_fetching[leader];
#endif
}

#ifdef BUG_WATCH_DURING_REVOCATION
#define MAY_WATCH (!is_locked)
#elif defined(BUG_WATCH_LOCKED_DIRECTORY)
#define MAY_WATCH (!is_blocked)
#else
#define MAY_WATCH (!is_blocked && !is_locked)
#endif

active [2] proctype leader() {
  _pid <= term;
  do
  :: d_step { copy[_pid] == NONE && !is_fetching[_pid] -> is_fetching[_pid] = true }
  /* The owner handles the watch request, or a duplicate of it. */
  :: d_step { is_fetching[_pid] && MAY_WATCH && !is_overridden -> is_watched = true; watch_reply[_pid] = value }
  :: d_step { MAY_WATCH && !is_overridden -> is_watched = true }
  :: d_step {
      watch_reply[_pid] != NONE ->
      copy[_pid] = (is_slot_dropped[_pid] -> NONE : watch_reply[_pid]);
      watch_reply[_pid] = NONE; is_fetching[_pid] = false; is_slot_dropped[_pid] = false
    }
  /* A timeout or an eviction. */
  :: d_step { copy[_pid] = NONE; watch_reply[_pid] = NONE; is_fetching[_pid] = false; is_slot_dropped[_pid] = false }
  /* Of the values that a client may send, only the copy's passes. */
  :: d_step { copy[_pid] != NONE && uncommitted_value[_pid] == NONE -> uncommitted_value[_pid] = copy[_pid] }
  :: d_step { uncommitted_value[_pid] != NONE && MAY_COMMIT(_pid) -> commit_request(_pid) }
  :: d_step { is_blocked && MAY_ACKNOWLEDGE(_pid) -> drop_copy(_pid); is_acknowledged = true }
  :: d_step {
      is_overridden && MAY_ACKNOWLEDGE(_pid) ->
#ifndef BUG_OVERRIDE_KEEPS_COPIES
      drop_copy(_pid);
#endif
      is_overridden = false
    }
  od
}

active proctype owner() {
  do
  :: d_step { is_watched && !is_blocked && !is_overridden -> is_blocked = true }
  :: d_step { is_acknowledged -> is_acknowledged = false; is_watched = false; is_blocked = false }
  :: d_step { !is_watched && !is_locked && !is_overridden && change_count < MAX_CHANGE_COUNT -> change_count++; is_locked = true }
  :: d_step { is_locked && !is_overridden -> value = !value; is_locked = false }
  /* A failover of the owner. */
  :: d_step {
      is_blocked = false; is_acknowledged = false;
#ifdef BUG_WATCHERS_NOT_STORED
      is_watched = false
#endif
    }
  /* An override loses the watchers. The owner serves nothing until it has told every shard. */
  :: d_step { !was_overridden -> was_overridden = true; is_overridden = true; is_watched = false; is_blocked = false; is_acknowledged = false }
  :: d_step { term == 0 -> term = 1 }
  od
}

#else

bool is_holder, is_recalled;
byte holder_epoch, refused_epoch;    /* Both are durable. */
byte client_epoch = 1, cached_value = NONE;
byte request_value = NONE, request_epoch;

active [2] proctype leader() {
  _pid <= term;
  do
  :: d_step {
      request_value != NONE && uncommitted_value[_pid] == NONE ->
      uncommitted_value[_pid] = (request_epoch > refused_epoch -> request_value : NONE)
    }
  :: d_step { uncommitted_value[_pid] != NONE && MAY_COMMIT(_pid) -> commit_request(_pid); request_value = NONE }
  /* The owner gives up on the client. It needs this step from every shard. */
  :: d_step {
      is_recalled && MAY_ACKNOWLEDGE(_pid) ->
#ifndef BUG_EPOCH_NOT_REFUSED
      refused_epoch = holder_epoch;
#endif
      is_holder = false; is_recalled = false
    }
  od
}

active proctype client() {
  do
  :: d_step {
      cached_value == NONE && !is_recalled && !is_locked && client_epoch > refused_epoch ->
      is_holder = true; holder_epoch = client_epoch; cached_value = value
    }
  :: d_step { cached_value != NONE && request_value == NONE -> request_value = cached_value; request_epoch = client_epoch }
  :: d_step {
      client_epoch <= refused_epoch && client_epoch <= MAX_CHANGE_COUNT ->
      client_epoch = refused_epoch + 1; cached_value = NONE; request_value = NONE
    }
  /* The answer to a recall waits for the requests that have used the cache. */
  :: d_step {
#ifdef BUG_RELEASE_BEFORE_REPLY
      is_recalled ->
#else
      is_recalled && request_value == NONE && uncommitted_value[term] == NONE ->
#endif
      cached_value = NONE; is_holder = false; is_recalled = false
    }
  od
}

active proctype owner() {
  do
  :: d_step { is_holder && !is_recalled -> is_recalled = true }
  :: d_step { !is_holder && !is_locked && change_count < MAX_CHANGE_COUNT -> change_count++; is_locked = true }
  :: d_step { is_locked -> value = !value; is_locked = false }
  :: d_step { term == 0 -> term = 1 }
  od
}

#endif
