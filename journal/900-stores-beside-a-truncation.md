# 900. Mapped stores beside a truncation

A store has no request, and Linux holds a file's write-backs from before a truncation's request until its reply (`fuse_set_nowrite` in `fuse_do_setattr`).
So a write-back does not show whether a store beyond the new size preceded the truncation, or followed another client's extension.

**Decision.** The mount drops the removed pages at the start of the truncation, so that later stores need a request. That fixed [a lost store](bugs/store-during-truncation-is-lost.md).
After a [kill](bugs/killed-truncation-keeps-stores.md), the shard's size decides which stores remain.

**Tried and removed: fetching the size again before the reply.** It kept each later store, but also the stores from before the truncation, whenever another client had extended the file.
That takes only two clients. `test_extension_after_a_truncation_has_no_earlier_stores[False]` guards against it.

**What remains.** Each case needs another client to extend the file before the truncation's handler has ended.

| Case | Evidence |
| --- | --- |
| The store is still lost if a wholly removed page before its own was dirty. `invalidate_inode_pages2_range` waits at that page until the reply, and the later ones stay writable | `test_store_follows_a_truncation_and_another_clients_extension[never-4096]`, which is expected to fail |
| A store from before the truncation is kept if the kernel gets the extended size in the reply, or if the extension precedes the size request after a kill | `test_page_read_beside_a_truncation_restores_no_earlier_store`, which is expected to fail, also on 0.5.0. The case after a kill is by the code |

Under a quota, a truncation can wait for other files' saves between the drop and entering the queue, so a dropped page can be cached again.
That lost no later store in 8 model-run trials, because such a page read makes the reply fetch the size again. It lengthens the interval of the second case.

A notification for each page would end the first case, but needs a thread for each dirty page.
Linux does not make either case unavoidable. A lease on the removed range, held until the kernel has applied the reply, would delay the extension and end both.
But the answer to its recall would wait for other mounts' invalidations, which range leases must not do. It was not tried.

**Cost.** A drop can block a thread until its truncation's reply. [At most 64 run at a time](bugs/truncations-use-all-notification-threads.md), and later ones wait, which also leaves their pages writable.
