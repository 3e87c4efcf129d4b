# A shard said "pending" only after a short request timeout had ended

**Problem.** In about 1 of 1,000 simulation seeds (70002565, 70003309, 70003429, 80001213), `mirror split` or `convert` failed without a fault,
for a client whose `request_timeout` was 2 s.

**Cause.** All four seeds are 5 modulo 8, so they have rotating disks. There the read that confirms a blob waits up to 1 s for its neighbours,
and the simulation confirms only two chunks in a step. A long confirmation is legitimate, and the shard answers `is_pending` so that the client repeats its request.
But it answered only after 2 s, to which it added 1 s for a layout hold and twice 2 s for transfers. A put waited up to 6 s, and a resync 10 s.

**Wrong guesses.** The pause between recall rounds, and the layout holds.

| Option | Result |
| --- | --- |
| Do not defer the reads of a command | Rejected: a large file or a slow disk needs over 2 s anyway |
| Let the client add each method's longest wait to its timeout | Rejected: it would have to know the shard's constants, and would wait longer for a leader that hangs |
| One deadline of 1 s for all waits of a request | Chosen. Only the first request of a resync pass is audited, so repetitions add no records |

A conversion that [holds writers](../../docs/mirrors.md) still needs a longer timeout, as do the saves that it delays.

**Tests.** The three `ShortRequestTimeout` tests, which fail without the fix.
