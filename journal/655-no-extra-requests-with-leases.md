# No extra requests with leases

**Problem.** With `-o leases` a create cost 3 requests instead of 2, an unlink 2 instead of 1, and a rename 2 or 3 instead of 1. A call after an idle time cost 5 to 12.
The [walk tracker](491-one-request-for-a-call.md) was off, because it must see each of the kernel's requests.

## Decisions

| Question | Built | Rejected, by reasoning |
| --- | --- | --- |
| Last names on a busy mount | At a lookup that no lease answers, the mount reads the call and resolves its directories in its own nodes. The tracker resumes at the last name, with no path to validate | No timeouts for mounts that change names: `git` and `rsync` mix both kinds of calls |
| Whether the kernel will send the create | Two permission checks of the directory with the same registers, while the kernel has none of its names | The flags alone: a read-only bind mount or a security module drops `O_CREAT`, and an existing file must still open |
| An idle mount | With at most 8 calls in 400 ms and no timeout in the kernel, it follows whole calls and takes no lease on their paths. No timeout is given while such a path awaits its validation | Adding the last name to the parallel renewal: one round trip, but a request for each directory |
| A file without a lease | Its getattr repeats its lookup, unless the kernel may have had a timeout for it since. For 500 ms, read-only opens in its directory go with their lookup | |
| After `chmod` or `utimes` of a directory | Its permissions are leased again at once, and its names if the holder made the change. Before, each walk asked the shard for 2 s | |
| Times of a partitioned directory | They are not merged for a permission check | |

## The default

A mount takes leases by default if CPUID shows no hypervisor. Other architectures have no such flag, and take none. The default gives the kernel **no timeouts**:
those stop while a host is suspended, and nearly every distribution's kernel can suspend. They also assume a bound on the preemption of callers, and need Linux AIO.
The mount's own use of a lease checks the wall clock too. `-o leases,notimeouts` selects that mode on any host. The choice itself has run only on virtual machines.

## Measured

Metadata requests of one mount, at depth 6, in single runs on a machine with a load of over 100. They include the reports of closes, whose number varies with the load.

| Job | `noleases` | `leases`, with the tracker | And without the delay after a directory's change |
| --- | --- | --- | --- |
| 200 new files with `fsync` | 524 | 503 | 436 |
| The same in a directory whose attributes have just changed | 509 | 828 | 468 |
| 200 new files and their renames | 683 | 664 | 663 |
| `tar x` of 500 files | 3,699 | 3,248 | 3,272 |
| `rsync -a` of them | 8,191 | 9,098 | 5,416 |
| `git clone` of them | 3,778 | 2,407 | 2,456 |
| `ls -lR`; `du`; `cat` | 1,585; 554; 2,025 | 525; 517; 520 | 529; 519; 515 |
| `rm -rf`, after that `ls` | 1,080 | 512 | 529 |

## Remaining

- A mount that becomes busy sends up to two requests for each directory of a path, and then renews on each of their shards.
- The first create in a directory that the kernel has cached sends its lookup. So does the `stat` of a directory that has just changed, which also needs its getattr.
- `-o deferred_creates` has no tracker.
- If a signal or a security module ends a followed call before its validation, the kernel gets no timeouts until that thread's next call or its end.

## Checks

`test_calls_are_current_after_pauses` passed 3,072 pauses on 32 mounts with `leases`, and as many with `leases,notimeouts`. 2,000 seeds of `--mounts` passed, and reach the three new paths.
Two planted bugs were removed, because 1,500 seeds found neither: a lease that answers a lookup with an assumed path, and a timeout during a followed call. So no test shows those two guards.
