/*
 * The restart rule of src/raft: a replica that restarts, possibly from an old disk, must not help to elect a
 * second leader in a term, or a leader that lacks a committed entry. docs/replication.md explains the rule.
 *
 * Each action is atomic, but a vote or an acknowledgement stays with its receiver, who may act on it at any
 * later time, also after the sender has restarted. Handshake replies arrive one at a time. One disk may
 * become old, once. Of four or five voters a handshake may omit any one, which keeps running. That covers a
 * lost log, and a silent voter with witnesses that are wrong in any way.
 *
 * With WITNESSES, two disks may become old, if the witnesses have recorded a later sequence of at least one.
 * A handshake then omits a voter only if all replies come from current logs. The witnesses are one register
 * for each node.
 *
 * With MISSING_REPLICA, the node MISSING_NODE returns with a disk from before it became a voter. It has no
 * replica and answers so, and a handshake may then omit it. One further disk may become old.
 *
 * With GROWTH, the old disk of node 0 is from before the others became voters. It starts terms and appends
 * entries alone, which no promise covers, until a leader of any term replaces its replica. The changes of
 * membership themselves are not modelled. Each BUG_ macro removes one part of the rule.
 */

#ifndef NODE_COUNT
#define NODE_COUNT 3
#endif
#ifndef MAX_TERM
#define MAX_TERM 4
#endif
#ifndef MAX_RESTARTS
#define MAX_RESTARTS 1
#endif
#ifndef MAX_LOG
#define MAX_LOG 2
#endif
#ifndef CANDIDATES
#define CANDIDATES 255 /* The set of nodes that may campaign. */
#endif

/* The set of nodes whose disks may become old. Node 0 is the first leader, and followers are symmetric. */
#ifndef OLD_NODES
#define OLD_NODES 3
#endif
#define MISSING_NODE 2
#if defined(WITNESSES) || defined(MISSING_REPLICA)
#define OLD_DISK_COUNT 2
#else
#define OLD_DISK_COUNT 1
#endif

#define MAJORITY (NODE_COUNT / 2 + 1)
#ifdef BUG_MAJORITY_HANDSHAKE
#define HANDSHAKE_QUORUM MAJORITY
#else
#define HANDSHAKE_QUORUM (NODE_COUNT - MAJORITY + 2)
#endif

#define BIT(n) (1 << (n))
#define COUNT_BITS(s) (((s) & 1) + ((s) >> 1 & 1) + ((s) >> 2 & 1) + ((s) >> 3 & 1) + ((s) >> 4 & 1))
#define MAX(a, b) ((a) > (b) -> (a) : (b))
/* Orders logs by the term of their last entry, then by their length. */
#define POSITION(n) (node[n].length == 0 -> 0 : node[n].log[node[n].length - 1] * 4 + node[n].length)

mtype = { FOLLOWER, CANDIDATE, LEADER, COLLECTING_TERMS, COLLECTING_LOGS };
#define IS_RECOVERING(n) (node[n].role == COLLECTING_TERMS || node[n].role == COLLECTING_LOGS)
#ifdef BUG_NO_WITNESS
#define IS_CONFIRMED(n) true
#else
#define IS_CONFIRMED(n) (witnessed_sequence[n] <= node[n].sequence)
#endif
#define IS_CURRENT(n) (IS_CONFIRMED(n) || (!IS_RECOVERING(n) && POSITION(n) >= node[n].vote_floor))
#if defined(BUG_SILENT_VOTER_COUNTS_AS_MISSING) || !defined(MISSING_REPLICA)
#define HAS_HANDSHAKE_QUORUM(n) \
  (COUNT_BITS(node[n].replies) >= (node[n].has_unconfirmed_reply -> NODE_COUNT : HANDSHAKE_QUORUM))
#else
#define HAS_HANDSHAKE_QUORUM(n) \
  (COUNT_BITS(node[n].replies | (old_disks & BIT(MISSING_NODE))) == NODE_COUNT)
#endif

typedef Node {
  /* Durable. */
  byte term = 1;
  bool has_voted = true;
  byte length;
  byte log[MAX_LOG];
  bit sequence;                /* The disk sequence. An old disk has 0. */
  /* In memory. */
  bool has_unconfirmed_reply;
  mtype role = FOLLOWER;
  byte replies;                /* A set of nodes: votes, or handshake replies. */
  byte fence_term;             /* While COLLECTING_TERMS, the highest term reported. */
  byte vote_floor;
  byte match[NODE_COUNT];      /* Leader: the acknowledgements that count. */
  byte admission[NODE_COUNT];  /* Leader: the index that readmits a restarted node, or 0. */
  byte commit_index
}

Node node[NODE_COUNT];
byte restart_count;
byte old_disks;                /* A set of nodes. */
bool has_unrecorded_old_disk;
bool has_sole_voter;           /* Node 0 has its disk from before the growth. */
#define IS_SOLE_VOTER(n) (n == 0 && has_sole_voter)
bit witnessed_sequence[NODE_COUNT];
byte elected_terms = BIT(1);
byte committed_log[MAX_LOG];
byte commit_term[MAX_LOG];
hidden byte k;
hidden byte count;

inline clear_role(n) {
  node[n].replies = 0;
  node[n].commit_index = 0;
  for (k : 0 .. NODE_COUNT - 1) { node[n].match[k] = 0; node[n].admission[k] = 0 }
}

inline adopt_term(n, new_term) {
  if
  :: node[n].term < new_term ->
     node[n].term = new_term;
     node[n].has_voted = false;
     if
     :: IS_RECOVERING(n)
     :: else -> node[n].role = FOLLOWER; clear_role(n)
     fi
  :: else
  fi
}

inline restart(n) {
  restart_count++;
  clear_role(n);
  node[n].vote_floor = 0;
  node[n].has_unconfirmed_reply = false;
#ifdef BUG_NO_RECOVERY
  node[n].role = FOLLOWER;
  node[n].fence_term = 0;
#else
  node[n].role = COLLECTING_TERMS;
  node[n].replies = BIT(n);
  node[n].fence_term = node[n].term;
#endif
  /* An admission names the nonce of one run. */
  for (k : 0 .. NODE_COUNT - 1) { node[k].admission[n] = 0 };
  skip /* A loop must not end a d_step. */
}

inline erase_replica(n) {
  node[n].sequence = 0;
  node[n].term = 1;
  node[n].has_voted = true;
  node[n].length = 0;
  for (k : 0 .. MAX_LOG - 1) { node[n].log[k] = 0 };
  restart(n)
}

inline restore_old_disk(n) {
#ifdef GROWTH
  has_sole_voter = n == 0;
#endif
#ifdef WITNESSES
  old_disks = old_disks | BIT(n);
  has_unrecorded_old_disk = has_unrecorded_old_disk || !witnessed_sequence[n];
#elif defined(MISSING_REPLICA)
  old_disks = old_disks | BIT(n);
#else
  old_disks = OLD_NODES;
#endif
  erase_replica(n)
}

inline append_entry(n) {
  node[n].log[node[n].length] = node[n].term;
  node[n].length++;
  node[n].match[n] = node[n].length
}

/* The strict pre-vote: a majority has durably reached the term before the candidate's. */
inline start_election(n) {
  count = 0;
  for (k : 0 .. NODE_COUNT - 1) { count = count + (node[k].term >= node[n].term) };
  if
  :: count >= MAJORITY ->
     clear_role(n);
     node[n].term++;
     node[n].has_voted = true;
     node[n].role = CANDIDATE;
     node[n].replies = BIT(n)
  :: else
  fi
}

inline become_leader(n) {
  assert(!(elected_terms & BIT(node[n].term)));
  elected_terms = elected_terms | BIT(node[n].term);
  for (k : 0 .. MAX_LOG - 1) {
    assert(committed_log[k] == 0 || commit_term[k] > node[n].term || node[n].log[k] == committed_log[k])
  };
  node[n].role = LEADER;
  node[n].replies = 0
}

inline commit_last_entry(n) {
  count = 0;
  for (k : 0 .. NODE_COUNT - 1) { count = count + (node[n].match[k] == node[n].length) };
  if
  :: count >= MAJORITY ->
     node[n].commit_index = node[n].length;
     for (k : 0 .. node[n].length - 1) {
       assert(committed_log[k] == 0 || committed_log[k] == node[n].log[k]);
       commit_term[k] = (committed_log[k] == 0 -> node[n].term : commit_term[k]);
       committed_log[k] = node[n].log[k]
     };
     /* No leader of a later term may lack it. */
     for (k : 0 .. NODE_COUNT - 1) {
       assert(node[k].role != LEADER || node[k].term <= node[n].term ||
              node[k].log[node[n].length - 1] == node[n].term)
     }
  :: else
  fi
}

inline request_vote(n, peer) {
  adopt_term(peer, node[n].term);
  if
  :: !IS_RECOVERING(peer) && !node[peer].has_voted && node[peer].term > node[peer].fence_term &&
     POSITION(n) >= MAX(POSITION(peer), node[peer].vote_floor) ->
     node[peer].has_voted = true;
     node[n].replies = node[n].replies | BIT(peer)
  :: else
  fi
}

inline replicate_log(n, peer) {
  adopt_term(peer, node[n].term);
  node[peer].length = node[n].length;
  for (k : 0 .. MAX_LOG - 1) { node[peer].log[k] = node[n].log[k] };
  if
  :: IS_RECOVERING(peer)
  :: else -> node[peer].role = FOLLOWER; clear_role(peer); node[n].match[peer] = node[n].length
  fi
}

/* The leader sees a new nonce. */
inline start_admission(n, peer) {
#ifndef BUG_STALE_MATCH
  node[n].match[peer] = 0;
#endif
#ifdef BUG_NO_ADMISSION_ENTRY
  node[n].admission[peer] = MAX(node[n].commit_index, 1)
#else
  append_entry(n);
  node[n].admission[peer] = node[n].length
#endif
}

#if defined(BUG_STALE_MATCH)
#define CAN_ADMIT(n, peer) (node[n].match[peer] > 0)
#elif defined(BUG_NO_ADMISSION_ENTRY)
#define CAN_ADMIT(n, peer) (node[peer].length >= node[n].commit_index)
#else
#define CAN_ADMIT(n, peer) (node[n].commit_index >= node[n].admission[peer] && \
                            node[peer].log[node[n].admission[peer] - 1] == node[n].term)
#endif

inline admit(n, peer) {
  adopt_term(peer, node[n].term);
  node[n].admission[peer] = 0;
  node[peer].role = FOLLOWER;
  node[peer].replies = 0;
  node[peer].has_unconfirmed_reply = false;
  node[peer].fence_term = node[n].term;
  node[peer].vote_floor = 0
}

inline add_reply(n, peer) {
#ifdef WITNESSES
  node[n].has_unconfirmed_reply = node[n].has_unconfirmed_reply || !IS_CURRENT(n) || !IS_CURRENT(peer);
#endif
  node[n].replies = node[n].replies | BIT(peer)
}

inline receive_term(n, peer) {
  add_reply(n, peer);
  node[n].fence_term = MAX(node[n].fence_term, node[peer].term);
  if
  :: HAS_HANDSHAKE_QUORUM(n) ->
#ifdef BUG_NO_FENCE
     node[n].fence_term = 0;
#else
     node[n].fence_term++;
#endif
     adopt_term(n, node[n].fence_term);
     node[n].role = COLLECTING_LOGS;
     node[n].has_unconfirmed_reply = false;
     node[n].replies = BIT(n)
  :: else
  fi
}

inline receive_position(n, peer) {
  adopt_term(peer, node[n].fence_term);
  add_reply(n, peer);
#ifndef BUG_NO_VOTE_FLOOR
  node[n].vote_floor = MAX(node[n].vote_floor, (IS_SOLE_VOTER(peer) -> 0 : POSITION(peer)));
#endif
  if
  :: HAS_HANDSHAKE_QUORUM(n) -> node[n].role = FOLLOWER; node[n].replies = 0; node[n].has_unconfirmed_reply = false
  :: else
  fi
}

#define CAN_REACH(n, peer, sender_role) \
  (n != peer && !IS_SOLE_VOTER(peer) && node[n].role == sender_role && node[peer].term <= node[n].term)
#define AWAITS(n, peer, phase) (node[n].role == phase && !IS_SOLE_VOTER(n) && !(node[n].replies & BIT(peer)))

#ifdef BUG_RECORD_WHILE_RECOVERING
#define CAN_RECORD(n) true
#else
#define CAN_RECORD(n) IS_CURRENT(n)
#endif
#define REMAINING_OLD_DISKS MAX(OLD_DISK_COUNT - COUNT_BITS(old_disks), 0)
#define CAN_BECOME_OLD(n) ((OLD_NODES & ~old_disks & BIT(n)) && (!has_unrecorded_old_disk || witnessed_sequence[n]))

#define PEER_ACTIONS(peer) \
  :: d_step { CAN_REACH(_pid, peer, CANDIDATE) -> request_vote(_pid, peer) } \
  :: d_step { CAN_REACH(_pid, peer, LEADER) -> replicate_log(_pid, peer) } \
  :: d_step { CAN_REACH(_pid, peer, LEADER) && IS_RECOVERING(peer) && node[_pid].admission[peer] == 0 && \
              node[_pid].length < MAX_LOG -> start_admission(_pid, peer) } \
  :: d_step { CAN_REACH(_pid, peer, LEADER) && IS_RECOVERING(peer) && node[_pid].admission[peer] != 0 && \
              CAN_ADMIT(_pid, peer) -> admit(_pid, peer) } \
  :: d_step { AWAITS(_pid, peer, COLLECTING_TERMS) && node[peer].term < MAX_TERM -> receive_term(_pid, peer) } \
  :: d_step { AWAITS(_pid, peer, COLLECTING_LOGS) -> receive_position(_pid, peer) }

active [NODE_COUNT] proctype replica() {
end:
  do
  :: d_step { _pid == 0 && node[0].term == 1 && node[0].role == FOLLOWER && restart_count == 0 ->
              node[0].role = LEADER }
  :: d_step { restart_count + REMAINING_OLD_DISKS < MAX_RESTARTS -> restart(_pid) }
  :: d_step { CAN_BECOME_OLD(_pid) -> restore_old_disk(_pid) }
#ifdef GROWTH
  :: d_step { IS_SOLE_VOTER(_pid) && node[0].term < MAX_TERM -> node[0].term++ }
  :: d_step { IS_SOLE_VOTER(_pid) && node[0].length < MAX_LOG -> append_entry(0) }
  :: d_step { has_sole_voter && node[_pid].role == LEADER -> has_sole_voter = false; erase_replica(0) }
#ifdef BUG_SOLE_VOTER_REPLACES_LOGS
  :: d_step { has_sole_voter && _pid != 0 && node[_pid].term < node[0].term -> replicate_log(0, _pid) }
#endif
#endif
#ifdef WITNESSES
  :: d_step { (OLD_NODES & BIT(_pid)) && !node[_pid].sequence && CAN_RECORD(_pid) ->
              node[_pid].sequence = 1; witnessed_sequence[_pid] = 1 }
#endif
  :: d_step { (node[_pid].role == FOLLOWER || node[_pid].role == CANDIDATE) && node[_pid].term < MAX_TERM &&
              (CANDIDATES & BIT(_pid)) && POSITION(_pid) >= node[_pid].vote_floor -> start_election(_pid) }
  :: d_step { node[_pid].role == CANDIDATE && COUNT_BITS(node[_pid].replies) >= MAJORITY -> become_leader(_pid) }
  :: d_step { node[_pid].role == LEADER && node[_pid].length < MAX_LOG -> append_entry(_pid) }
  :: d_step { node[_pid].role == LEADER && node[_pid].match[_pid] > node[_pid].commit_index ->
              commit_last_entry(_pid) }
  PEER_ACTIONS(0)
  PEER_ACTIONS(1)
  PEER_ACTIONS(2)
#if NODE_COUNT >= 4
  PEER_ACTIONS(3)
#endif
#if NODE_COUNT == 5
  PEER_ACTIONS(4)
#endif
  od
}
