# A file with immediate sync depends on the pool of an unfinished conversion

Open. Found by reading the code of lifecycle rules.

- **Symptom.** With the new pool down, and too few failure domains in the others, `fsync` and `close` give EIO after 60 s, although the old mirrors are up. Nothing is lost.
- **Cause.** Each write needs every mirror without `nosync`, and each sync resyncs all of them.

## A failed attempt: provisional mirrors

Added in 00f87612, and removed in 052f850a.

A mirror that replaced others had the stored flag `is_provisional` until an old mirror was deleted. A writer tried once to store it in its pool, and otherwise
committed without it, which left it stale. That cured the stall.

A model that did not write it then lost a confirmed write:

1. A conversion is interrupted, and leaves mirror 1 and the provisional mirror 2.
2. A conversion to `-N 2` reuses 1, adds 3 in place of 2, and deletes 2. Only the deletion of a mirror without the flag cleared the flags, so 3 stays provisional.
3. While the server of 3 is down, a put succeeds with one copy. The loss of that disk before resync loses the file.

A second conversion that reuses both mirrors changes nothing, and leaves the flag too. The same tester found that an oversized put left a provisional mirror
with a generation of only zeros, which `mirror split` returned, and that `fsync` of a file with `-N 1` still stalled.

| Option | Result |
| --- | --- |
| Clear the flags in those cases too | Rejected. The protection of each immediate write would still depend on every mirror command maintaining a flag that `ridge layout` does not show. The promise that no change makes a mirror stale would keep its exception, only to avoid a stall |
| Derive the state from `replacement_id` | Rejected by reading. After the first old mirror is deleted, the others may have no redundancy, and the layout does not show that |
| Always omit the new mirrors | Rejected by reading. A file that is written continually would never finish its conversion |
| Remove the mechanism (chosen) | The promise has no exception, and the stall is a known issue again |

## A second option: the writer undoes the conversion

A deleted mirror is not stale, so this would need no exception from the promise. It was tried with the commands, in the state of the test, and not implemented.
After `ridge mirror delete` of one new mirror, the put succeeded with all remaining mirrors in sync. That is a workaround for the owner. A writer cannot do it safely:

- A conversion deletes the old mirrors one at a time. After the first deletion of a conversion from `-N 2` to parity, the layout equals that of a conversion from `-N 1`. Undoing it would leave one copy.
- `replacement_id` names only one of the two mirrors that a conversion from `-N 1` to `-N 2` adds. The other looks like one that the owner added.
- A writer need not own the file.

**Test** of the loss: `test_immediate_write_is_protected_after_a_second_conversion`.
That of the stall is expected to fail: `test_immediate_write_does_not_need_the_pool_of_an_unfinished_conversion`.
