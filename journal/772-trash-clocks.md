# The clocks of the trash

One wall time dated an entry, ordered the versions of a name and ended the retention. A wrong clock therefore lost files, and restored older versions.

**Retention.** Each shard has a clock that starts at the wall time and then follows the monotonic time of its leaders. An entry stores that clock's offset from its deletion time.
Entries of format 5 have an offset of zero, so they need no conversion. The run time of the lifecycle rules starts at zero and is stored only while rules exist, so it did not fit.
Limiting how fast the purger follows the wall clock was rejected: it does not protect an entry that was dated by a clock that was behind.

**Order.** The name's shard dates a removal with the wall time, or 1 ns after its last one if that is later. It stores that time with the totals of the trash, which most removals write anyway.

| Option | Why not |
| --- | --- |
| Date an entry after the newest one of its name | The versions can be on different shards |
| Date it by the retention clock | The displayed times would fall behind by each outage |
| A stored time for each name | It needs its own expiry |

**Age.** The deletion time can stay ahead, so `--since`, the listing and the trimmer use the wall time of the removal, limited by the retention clock.
That clock alone was rejected: it omits outages and failovers, so `trash purge --since` would select older entries although no clock was wrong.

The shards of a transaction [exchange that time](bugs/partitioning-reorders-trash.md), because a name can move to another shard.
