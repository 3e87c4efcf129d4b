# Conversions and free space with pools

A tester found these three by reading the code, and showed each on real processes. `test_pools.py` has their tests.

**A conversion replaced parity.** Without `-N` and `--ec`, the file's mirrors were described as a `Policy`, which has one geometry. A file with 2+1 and 4+3
got 2+1 twice. A `ConversionGoal` now has a pool and a geometry for each mirror. Refusing mixed files would have been shorter,
but flash with little parity beside disks with much is a main use of pools.

**Two mirrors could not change their pool on three hosts.** All additions came before any removal, which needs four domains.

| Option | Verdict |
| --- | --- |
| Let the shard accept a layout that cannot be placed, for a time | An interrupted conversion would leave a file that resync can never finish |
| Always replace one mirror at a time | More resync passes, and a failure could not be rolled back |
| One at a time only if the whole does not fit | Chosen. The planner simulates all steps first, so a conversion that cannot finish deletes nothing |

An early removal must leave as many mirrors, each with as much parity, as the file had or will have. Three mirrors on three hosts therefore stay refused.

**`fallocate` and `df` took a pool without usable targets for a full one,** although writes use another pool. A pool with too few domains was also charged
for the units that it cannot take. `list_space_limits` is now the one rule for `fallocate`, `statfs` and the status: such a pool is charged for its share,
and all pools together must hold the whole layout.

The cost of the fixes was not measured.

**ENOSPC for a conversion out of a full pool.** With `check_full_pool` before the other step of `placement_check.cc`, seed 28 of 300 failed with
"no convergence of a conversion". A new mirror gets one layer, and the current copies are kept aligned, so `plan_copies` also folded the patched copies that were about to be deleted.

**A repeated `convert --pool` kept the mirrors of its first run.** Its layout looked like that of a file with mirrors in two pools.

| Option | Verdict |
| --- | --- |
| Take a mirror that is in the named pool for the new one | Wrong for a file that really has a mirror in each pool, and must keep two |
| Copy the layers one by one | Needs no space in the old pool, but keeps the patches and their small units on rotating disks |
| `Mirror::replacement_id`, set in the transaction that adds the new mirror | Chosen for both. The goal ignores a replacement, and merges leave out a mirror that is replaced by one in another pool |

Mirror ids are never reused, so nothing has to clear the field. `test_files_leave_a_full_pool` and `test_repeated_conversion_keeps_the_mirror_count` fail without it.
