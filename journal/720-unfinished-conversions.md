# 720: Where a conversion keeps its state, and what counts as protected

Model-run checks found that a file could end with [one copy](bugs/replacement-outlives-conversion.md), or with
[both copies on one host](bugs/overlapping-copies.md), after a killed conversion. The options were judged by reading. None was measured.

## The mirrors that a conversion has added

| Option | Verdict |
| --- | --- |
| Keep them only in the running command | Rejected. A repeated `convert --pool`, or a lifecycle rule after a failover, would double the mirrors |
| Clear `replacement_id` in a conversion's last step | Rejected. Its earlier removals could leave an old and a new mirror that resync had never separated |
| Clear it in the first step of a conversion that keeps both kinds, and with each removal or `nosync` by hand | Chosen. The removals then wait for a resync of all mirrors. Only if that conversion is killed too does a repetition keep extra mirrors |

Release 0.5.0 has left ids that look like those of a running conversion.

| Option | Verdict |
| --- | --- |
| Recognize them by gaps in the mirror ids | Rejected. One mirror, a killed conversion and `-N 2 --pool flash,disk` leave no gap |
| A new field that confirms them | Rejected. It cannot be set before `upgrade finalize`, so the single copy would stay possible until then |
| An id that names no mirror, in the newest mirror's own `replacement_id` | Chosen. Format version 5 ignores such an id. A conversion that 0.5.0 began keeps both sets of mirrors, which wastes space and loses nothing |

That id was first a constant, which [survived the edits of a 0.5.0 leader](bugs/conversion-marker-survives-older-leader.md). It is now a checksum of the set of mirrors.

## Protection

Waits and counts read the stored chunk flags, and `ridge layout` calls `assess_chunk`. They disagreed where copies have different layers.
The flags now use the same sources and the same count of fatal losses, through `violates_placement_rule` and `survives_domain_loss`. Aligned copies need only a comparison of their layers.

| Option | Verdict |
| --- | --- |
| Call `assess_chunk` for each stored chunk | Rejected. It visits all ranges at each commit, and counts a server that is only down, which no stored flag may |
| Refuse in `FileEdit::finish` each edit that lowers the tolerance | Rejected. The edit has written its chunks by then, and one of a large file visits only the first 64. Resync results are refused in `apply_resync`, and a conversion's removals wait for the flags |
| Change `count_file` | Rejected. The stored totals are sums of its results under the older program, so they would drift |

`upgrade finalize` makes each shard derive all flags again, once. An earlier pass could not be recorded, and a leader of 0.5.0 could undo it.
