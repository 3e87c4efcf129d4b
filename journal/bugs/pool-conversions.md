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

**Open: ENOSPC for a conversion out of a full pool.** If `placement_check.cc` may run `check_full_pool` before its other step, seed 28 of 300 fails with
"no convergence of a conversion". By reading, `plan_copies` folds all current copies together, also those that the conversion will delete.
