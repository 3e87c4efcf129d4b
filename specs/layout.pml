/*
 * One chunk of a file with two data mirrors, the first with parity, under concurrent writes, resync, repair,
 * splits, garbage collection and the loss of one blob. It follows src/layout/editor.h.
 *
 * Contents are the set of writes that they include. A copy is a set of layers of one blob each, and holds the
 * union of their contents. Every blob has a grant of its own. A d_step is one transaction of the shard, or one
 * request to a target. A write may carry a second copy, and resync may copy or merge only the newest
 * layers. Only one layer has parity at a time. Truncation, snapshots and placement are not modelled.
 * Each BUG_ macro removes one rule.
 */

#ifndef WRITER_COUNT
#define WRITER_COUNT 2
#endif
#ifndef HAS_SECOND_COPY
#define HAS_SECOND_COPY 1
#endif
#ifndef WORKER_COUNT
#define WORKER_COUNT 2
#endif

/* Blobs 0 and 1 are the first copies and blob 2 is their parity. Then each writer and worker has one. The last
   is the first writer's second copy. */
#define BLOB_COUNT (4 + WRITER_COUNT + WORKER_COUNT)
#define EXTRA_BLOB (BLOB_COUNT - 1)
#define BIT(n) (1 << (n))
#define NONE 255

typedef Mirror {
  bool exists = true;
  byte generation;
  byte layers
}

/* The layout. */
Mirror mirror[2];
byte generation;
byte parity_blob = 2;
byte parity_layer = 0;             /* The layer of mirror 0 that holds the parity. */
byte layer_generation[BLOB_COUNT];
byte checksum[BLOB_COUNT];         /* Of a data blob as first written; of the units, for parity. */
byte split_blobs;                  /* Referenced by the file that was split off. */
byte closed_grants = BIT(0) | BIT(1) | BIT(2);

/* The targets. */
byte contents[BLOB_COUNT];
byte stored_blobs = BIT(0) | BIT(1) | BIT(2);
byte lost_blobs;

/* For the checks only. */
byte saved_contents[WRITER_COUNT + 1];  /* By generation. */
hidden byte k;
hidden byte merged;

#define IS_CURRENT(m) (mirror[m].exists && mirror[m].generation == generation)
#define PRIMARY (IS_CURRENT(0) -> 0 : 1)
#define PARITY_BLOBS (parity_blob == NONE -> 0 : BIT(parity_blob))
#define REFERENCED_BLOBS (mirror[0].layers | mirror[1].layers | PARITY_BLOBS | split_blobs)
#define IS_STORED(blobs) ((stored_blobs & (blobs)) == (blobs))
#define IS_ONE_LAYER(layers) (((layers) & ((layers) - 1)) == 0)

inline merge_layers(blobs) {
  merged = 0;
  for (k : 0 .. BLOB_COUNT - 1) { merged = merged | ((blobs) & BIT(k) -> contents[k] : 0) };
  skip
}

inline check_invariants() {
  /* A current copy remains. */
  assert(IS_CURRENT(0) || IS_CURRENT(1));
  /* No referenced blob was deleted. */
  assert((REFERENCED_BLOBS & ~(stored_blobs | lost_blobs)) == 0);
  /* A copy holds exactly its generation, so a read of a current one is never stale. */
  merge_layers(mirror[0].layers);
  assert(!mirror[0].exists || merged == saved_contents[mirror[0].generation]);
  merge_layers(mirror[1].layers);
  assert(!mirror[1].exists || merged == saved_contents[mirror[1].generation]);
  /* Parity rebuilds exactly the layer that holds it. */
  assert(parity_blob == NONE ||
         ((mirror[0].layers & BIT(parity_layer)) && contents[parity_blob] == contents[parity_layer]))
}

inline put_blob(id, value) {
  contents[id] = value;
  checksum[id] = value;
  stored_blobs = stored_blobs | BIT(id)
}

/* Parity leaves with its layer. */
inline drop_detached_parity() {
#ifdef BUG_PARITY_OUTLIVES_LAYER
  parity_layer = (mirror[0].layers & BIT(blob) -> blob : parity_layer);
#endif
  if
  :: !(mirror[0].layers & BIT(parity_layer)) -> parity_blob = NONE
  :: else
  fi
}

/* Nothing reads a blob whose commit was refused, so the states that differ only in its contents are merged. */
inline clear_uncommitted_blob() {
  if
  :: !(REFERENCED_BLOBS & BIT(blob)) ->
     contents[blob] = 0;
     checksum[blob] = 0;
     layer_generation[blob] = 0;
     stored_blobs = stored_blobs & ~BIT(blob)
  :: else
  fi
}

#ifdef BUG_COMMIT_CLOSED_GRANT
#define CAN_COMMIT(id) true
#else
#define CAN_COMMIT(id) (!(closed_grants & BIT(id)))
#endif

proctype writer(byte blob) {
  byte target_mirror;
  /* Flags and health can make either current mirror the primary. */
  if
  :: d_step { IS_CURRENT(0) -> put_blob(blob, BIT(blob)) }
  :: d_step { IS_CURRENT(1) -> put_blob(blob, BIT(blob)); target_mirror = 1 }
  :: d_step { HAS_SECOND_COPY && blob == 3 -> put_blob(blob, BIT(blob)); put_blob(EXTRA_BLOB, BIT(blob)); target_mirror = PRIMARY }
  fi;
  d_step {
#ifndef BUG_CLIENT_PICKS_PRIMARY
    target_mirror = (IS_CURRENT(target_mirror) -> target_mirror : PRIMARY);
#endif
    if
    :: CAN_COMMIT(blob) && mirror[target_mirror].exists ->
       if
#ifdef BUG_PATCH_ON_STALE_COPY
       :: contents[EXTRA_BLOB] == BIT(blob) && CAN_COMMIT(EXTRA_BLOB) && mirror[1 - target_mirror].exists ->
#else
       :: contents[EXTRA_BLOB] == BIT(blob) && CAN_COMMIT(EXTRA_BLOB) && IS_CURRENT(1 - target_mirror) ->
#endif
          layer_generation[EXTRA_BLOB] = generation + 1;
          mirror[1 - target_mirror].layers = mirror[1 - target_mirror].layers | BIT(EXTRA_BLOB);
          mirror[1 - target_mirror].generation = generation + 1
       :: else
       fi;
       generation++;
       saved_contents[generation] = saved_contents[generation - 1] | contents[blob];
       layer_generation[blob] = generation;
       mirror[target_mirror].layers = mirror[target_mirror].layers | BIT(blob);
       mirror[target_mirror].generation = generation
    :: else
    fi;
    target_mirror = 0;
    check_invariants()
  }
}

/* Writes what changed after generation `base` as one layer, or everything if `base` is -1. That brings a copy to
   the snapshot's generation, or merges its layers. */
inline resync_copy(m, base) {
  d_step { mirror[m].exists && generation > base && (!IS_CURRENT(m) || !IS_ONE_LAYER(mirror[m].layers)) ->
           snapshot_generation = generation;
           for (k : 0 .. BLOB_COUNT - 1) { source = source | (layer_generation[k] > base -> BIT(k) : 0) };
           source = source & mirror[PRIMARY].layers };
  d_step { IS_STORED(source) -> merge_layers(source); put_blob(blob, merged); source = 0 };
  d_step {
#ifdef BUG_RESYNC_LABELS_CURRENT
    snapshot_generation = generation;
#endif
    layer_generation[blob] = snapshot_generation;
    if
#ifdef BUG_PATCH_WITHOUT_BASE
    :: CAN_COMMIT(blob) && mirror[m].exists ->
#else
    :: CAN_COMMIT(blob) && mirror[m].exists && mirror[m].generation >= base ->
#endif
       for (k : 0 .. BLOB_COUNT - 1) {
         /* A patch leaves the layers that it does not hide. */
         source = source | (base >= 0 && (layer_generation[k] <= base || (contents[k] & ~contents[blob])) -> BIT(k) : 0);
#ifndef BUG_FOLD_DROPS_PATCHES
         source = source | (layer_generation[k] > snapshot_generation -> BIT(k) : 0)
#else
         skip
#endif
       };
       mirror[m].layers = mirror[m].layers & source | BIT(blob);
       mirror[m].generation = (mirror[m].generation < snapshot_generation -> snapshot_generation
                                                                           : mirror[m].generation);
       drop_detached_parity()
    :: else
    fi;
    source = 0;
    snapshot_generation = 0;
    clear_uncommitted_blob();
    check_invariants()
  }
}

inline find_first_layer(blobs) {
  for (k : 0 .. BLOB_COUNT - 1) { merged = ((blobs) & BIT(k) -> k : merged) };
  skip
}

inline resync_parity() {
  d_step { IS_CURRENT(0) && (parity_blob == NONE || (lost_blobs & PARITY_BLOBS)) ->
           find_first_layer(mirror[0].layers); source = merged };
  d_step { IS_STORED(BIT(source)) -> put_blob(blob, contents[source]); source = 0 };
  d_step {
    if
    :: CAN_COMMIT(blob) && mirror[0].exists ->
       for (k : 0 .. BLOB_COUNT - 1) {
         if
#ifdef BUG_NO_UNIT_SET_CHECK
         :: mirror[0].layers == BIT(k) ->
#else
         :: (mirror[0].layers & BIT(k)) && checksum[k] == checksum[blob] ->
#endif
            parity_blob = blob;
            parity_layer = k
         :: else
         fi
       }
    :: else
    fi;
    clear_uncommitted_blob();
    check_invariants()
  }
}

/* Rebuilds a lost data blob from its parity, or else from the other mirror's copy. */
inline repair_blob(m) {
  d_step {
    lost_blobs & mirror[m].layers ->
    find_first_layer(lost_blobs);
    old_blob = merged;
    source = (m == 0 && parity_blob != NONE && parity_layer == old_blob -> PARITY_BLOBS : mirror[1 - m].layers)
  };
  d_step { source != 0 && IS_STORED(source) -> merge_layers(source); put_blob(blob, merged); source = 0 };
  d_step {
    if
#ifdef BUG_NO_REPAIR_CHECKSUM
    :: CAN_COMMIT(blob) && (mirror[m].layers & BIT(old_blob)) ->
#else
    :: CAN_COMMIT(blob) && (mirror[m].layers & BIT(old_blob)) && checksum[blob] == checksum[old_blob] ->
#endif
       mirror[m].layers = mirror[m].layers & ~BIT(old_blob) | BIT(blob);
       layer_generation[blob] = layer_generation[old_blob];
       parity_layer = (parity_layer == old_blob -> blob : parity_layer)
    :: else
    fi;
    old_blob = 0;
    clear_uncommitted_blob();
    check_invariants()
  }
}

/* A worker that cannot read its sources stays blocked, which stands for a failed attempt. */
proctype worker(byte blob) {
  byte snapshot_generation, source, old_blob;
  if
  :: resync_copy(0, -1)
  :: resync_copy(0, 0)
  :: resync_copy(0, 1)
  :: resync_copy(1, -1)
  :: resync_copy(1, 0)
  :: resync_copy(1, 1)
  :: resync_parity()
  :: repair_blob(0)
  :: repair_blob(1)
  fi
}

/* A refused split is repeated. */
proctype splitter(byte m) {
  byte unconfirmed_blobs;
  bool was_other_current;
retry:
  atomic {
    mirror[m].exists ->
#ifdef BUG_SPLIT_FROM_CACHE
    was_other_current = IS_CURRENT(1 - m);
#endif
    unconfirmed_blobs = mirror[1 - m].layers & ~stored_blobs
  };
  d_step {
    if
#if defined(BUG_SPLIT_FROM_CACHE)
    :: was_other_current && unconfirmed_blobs == 0 ->
#elif defined(BUG_SPLIT_UNCONFIRMED)
    :: IS_CURRENT(1 - m) ->
#else
    :: IS_CURRENT(1 - m) && (mirror[1 - m].layers & unconfirmed_blobs) == 0 ->
#endif
       /* The remaining copy was not already lost when the split began. */
       assert((mirror[1 - m].layers & unconfirmed_blobs) == 0);
       split_blobs = split_blobs | mirror[m].layers | (m == 0 -> PARITY_BLOBS : 0);
       parity_blob = (m == 0 -> NONE : parity_blob);
       mirror[m].exists = false;
       mirror[m].layers = 0
    :: else
    fi;
    unconfirmed_blobs = 0;
    was_other_current = false;
    check_invariants()
  };
  goto retry
}

/* A target asks for the state of a grant, and deletes the blob at any later time. */
proctype collector() {
  byte blob;
  atomic {
    select (blob : 0 .. BLOB_COUNT - 2 + HAS_SECOND_COPY);
#ifndef BUG_COLLECT_OPEN_GRANT
    closed_grants = closed_grants | BIT(blob)
#endif
  };
  !(REFERENCED_BLOBS & BIT(blob));
  d_step { stored_blobs = stored_blobs & ~BIT(blob); blob = 0; check_invariants() }
}

proctype failing_disk() {
  byte blob;
retry:
  atomic {
    select (blob : 0 .. BLOB_COUNT - 2 + HAS_SECOND_COPY);
    if
    :: REFERENCED_BLOBS & BIT(blob) -> stored_blobs = stored_blobs & ~BIT(blob); lost_blobs = BIT(blob)
    :: else -> blob = 0; goto retry
    fi;
    blob = 0
  }
}

init {
  byte index;
  atomic {
    mirror[0].layers = BIT(0);
    mirror[1].layers = BIT(1);
    for (index : 3 .. 2 + WRITER_COUNT) { run writer(index) };
    for (index : 3 + WRITER_COUNT .. EXTRA_BLOB - 1) { run worker(index) };
    run splitter(0);
    run splitter(1);
    run collector();
    run failing_disk()
  }
}
