# The kernel gets new permissions before it checks them

**Problem.** The kernel discards the reply to a getattr if it has applied another reply for that inode since the request began. It then checks the
mode of the other reply, which can be from before a `chmod` that has returned. Replies from memory made that likelier. It had been argued, never seen.
A new workload of the mount simulation shows it: one library toggles a mode, and threads call `fchdir`, `access`, `stat` and `open`.
Without the fix, 9 of 500 seeds fail, with wrong grants and wrong refusals. So the answer was not linearizable.

| Option | Verdict |
| --- | --- |
| ESTALE if memory has answered within 1 s (the earlier code) | It needs a clock and a call that is repeated. `fchdir` is not |
| An attribute notification | It discards the older replies, but also that of the waiting getattr, so the kernel always checks the old mode |
| EACCES from the mount | It needs the call's access mask, and does not prevent a wrong refusal |
| A lookup in the hidden directory, as for files | The kernel would move the directory there |
| A helper thread walks to the directory (built) | It needs the names of the kernel's directories, in place of their hashes |

## Design

- `DirectoryNodes` has the attributes of each node's replies. Other permissions make a change pending, and memory then answers nothing for that node.
- Each check has a getattr, so only a getattr waits. The helper thread makes two requests on the node. An older reply can displace the first, but whichever
  is applied kills all older requests. The mount answers the helper from `DirectoryNodes`, so it moves no entry.
- Two replies of a shard can arrive in the opposite order. If permissions differ from some that were recorded during the request, a getattr asks again.
- A newer reply can displace one from memory too. The kernel then refused a path that no longer existed with EACCES (1 of 6,000 seeds). So a reply with new
  permissions first waits until the threads that have the old ones from memory have run.
- After the thread's own setattr no helper is needed, because the kernel always applies that reply.
- A file's getattr is answered from its lookup only if that was the last name of the path, and only once. Equal registers had been the only evidence of the same
  call. The permissions of such a reply are kept, and a getattr that finds others waits for a refresh of the file. That case needs three overlapping requests,
  and the simulation did not reach it in 500 seeds without the refresh.

## Remaining

- The helper cannot reach a directory that another client has moved if its old name now has another node, nor one below a directory that a user's mount may not search.
  A check of such a directory through a descriptor can be displaced once, by a call that began before the `chmod` returned.
- A thread that overwrites its path argument during the call can reach a directory that it could search earlier. It could have kept a descriptor of it.

## Other wrong answers of the walk

| Symptom | Cause | Fix |
| --- | --- | --- |
| EROFS below a removed directory | The kernel fails a removal before its last lookup | A change on a read-only mount uses no memory |
| ESTALE from `stat` or `opendir` of a directory that is being replaced | The directory of the only retry was removed too | The retry gets the attributes of its lookup, an empty listing and ENOENT for names. `fstat` of a removed directory succeeds |
| Names stayed reserved for 3 s | Each lookup within 2 s of an ESTALE counted as the retry | An unknown call reserves one name for each ESTALE |
| A command used a directory for 1 s after its rename | `PathResolver` had a cache of its own | It uses `LinkResolver`, where one lookup now validates a cached path |

My first fix of the second row gave the last attributes to each getattr of the retry's thread for 2 s. The simulation showed a later `fchdir` that got the
mode from before a `chmod` (2 of 1,200 seeds). Only the first getattr after the lookup gets them now.
