# Unchanged files survive maintenance after a backup

## Problem

A backup names blobs. Resync, repair, drains, rebalancing and conversions replace blobs, and the old ones are deleted 4 s
later. So a restore lost files that nobody had touched (W4: 50 of 50 after `mirror convert`), and `backup diff` named none.

## Options, compared by reasoning

| Option | Verdict |
| --- | --- |
| Keep replaced blobs until the next backup | Rejected. A drain or rebalance would free nothing, and a failed disk keeps nothing |
| Keep a blob's id when it moves, and find it by listing | Needs no log, but cannot cover folds and conversions |
| Log the new sources, and fit them into the backup's mirrors | Undoes conversions, so the restored files may not fit the cluster |
| Log each file whole at each change | Quadratic for a file of many chunks |
| Log each edit's layout and changed chunks; replay before the shard serves | Chosen. It reproduces the exact records, so no layout rule has to know about it |

Only files whose contents are older than the last backup are logged, so a burst adds no layout record and its replaced blobs
wait for nothing. A file's `content_sequence` decides that. The cut is bracketed by two requests, because a file saved between
the first request and the cut is in the backup.

## Siblings that the first design missed

- **Rebalancing moves blobs to targets that the backup's map lacks**, and those were refused when they registered. A restored root now
  adopts them under their ids. Ids are dense, so gaps are reserved, and an empty disk waits until the shards know the count.
- **The log itself was never repaired.** Draining three servers would have lost pages, and with them files. All copies of a page
  now have one id, so a listing shows what is missing, with no index in the shard.
- **The last pages may be on targets that the restore has not heard of.** Each page counts the targets, and the first page with a
  higher count goes to older targets.
- **Two restores fork a file's history** with equal generations and layout versions. Each change has a random id and names its predecessor.
- **A full cluster** must still store the page that frees space, so pages use the resync reserve.

## Wall clocks (W17)

| Use | Now |
| --- | --- |
| Expiry of the log, by the day in the blob id | Running time of the shard's leaders, in steps of 10 minutes |
| `backup diff` listed pages from the backup's date on, so a leader whose clock was behind hid changes | Page numbers |
| `--keep-newer-blobs` | The same running time |
| Ids skipped by a second restore whose clock is behind | Raised past the counters in the last page. The map epoch is raised past that of any running server |
| Purge of session records | Unchanged. It raises the minimum issue time, so an early purge refuses a retry and never repeats it |
| Scrub schedule, queue ages, audit and key dates | Unchanged. They delete nothing |

## The end of the log

| Option | Verdict |
| --- | --- |
| Every reply waits for its page | Exact, but a serial `rm -r` writes one page for each file and a burst gains a durable step |
| `backup diff` always fails after a restore | Honest and useless |
| Wait while idle; mark the log unsealed when busy | Chosen. The list is exact, or the command says that it may not be |

Two windows remain, and docs/backup.md states them: an outage of all targets, and the second shard of a cross-shard operation.

## Evidence

The random simulation now restores a backup in a quarter of its runs. In 500 seeds it replayed 7,038 layout changes, read 487
unchanged files back, and got a complete `backup diff` in 118 of 122 restores, each of which named a deletion acknowledged at
the instant of the loss. Its first version failed in 5 of 300 seeds, because an earlier check had left several failure domains dead.

500 seeds were too few. Later sweeps found a restore that lost a file (seed 8788) and a `backup diff` that omitted a deletion (192, 1310). 86aa45c adds the missing
copies of a page, makes the replay wait at a gap, and ends the backoff of a page write when a reply is held.

## Findings of 12,000 seeds at 9482175

| Seed | Cause | Fix |
| --- | --- | --- |
| 8788, an unchanged file lost | With two writable domains, pages had two copies, on targets newer than the backup. Nothing added a third when the other domains returned | A rise in the writable domains, up to three, starts a page check |
| | The replay's 8 s wait for all targets skipped failed ones, and the failure delay (1 s) had failed the two before they registered | That wait includes failed targets, unless they were evacuated |
| | The replay passed a gap in the sequence numbers, because fewer than three domains were unread | A gap makes it wait for every target that is not failed |
| 192 and 1310, `backup diff` omits a deletion | All live targets were full, so the page's backoff had grown to 5 s. Other targets returned, but a held reply timed out after 0.8 s without one attempt | A map change or a held reply ends the backoff |

Found by reading: a sealed page that was stored after replies had timed out left the log sealed for up to a second. The next page now follows at once.

Always waiting for every server was rejected, because one dead server would delay each restore by the failure delay. So a restore can still
miss the *last* pages if they have fewer than three copies and their servers start more than 8 s late. docs/backup.md states that.
