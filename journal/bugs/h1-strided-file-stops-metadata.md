# H1: losing the server of a strided file stopped the metadata service

Found by a model that did not write the code. A file had 30,000 ranges in each chunk, and its server failed. Each
leader of its shard spent seconds in one step of the health scan and lost its term. 512 smaller files caused dozens of elections.

**Cause.** The lost ranges were collected with one `unite_ranges` for each range, which is quadratic. A step counted
chunks, whatever their size. `resolve_extents`, `prune_layers` and three unions also cost layers times ranges.

**Fix.** `layout/layer_ranges` resolves all layers in one pass over their sorted ranges. The health check evaluates each combination of
units once. Scans by target, sweeps, fold scans, deletions and quota scans end a step at 512 KiB of records, and a scan
by target can continue inside a group.

**Tests.** The simulation has a strided workload, and fails a step with 1.5 million range operations. The planted bug
`quadratic-health-check` is the old union, and seed 2 caught it. `StridedChunk.*` in `tests/unit/layout`.

**Cost.** The stored scan cursor may have one more byte. A sweep seeks once for each chunk. Speed was not measured.
