# When `backup diff` may call its list complete

## Problem

`backup diff` exited with 0 although changes were missing, in three known cases. The shard acknowledged behind a sealed page after
800 ms. A participant applied its part of a cross-shard operation after the coordinator's reply. A restore waited 8 s for all targets.

Reading for the same kind found five more:

- A full page at the start of a term was marked as sealed, although the previous leader had acknowledged later batches.
- No page after the backup counted as a sealed log, although `backup create` gives up on the seal after 3 s.
- The failure delay ended a restore's wait, and up to two unread failure domains were not reported. A page can have one copy.
- A last page with only damaged copies was skipped silently.
- A page could go only to targets that the page before it had called evacuated.

## Options

Only the targets survive. If none takes a write, they hold the same bytes whether or not the shard acknowledges a change.
So either the shard waits, or the reader never knows.

| Option | Outcome |
| --- | --- |
| Seals that expire, and are renewed each second | Rejected. The reader does not know when the metadata was lost, and an idle shard would write forever. |
| A target attests that it ran until the metadata was lost | Rejected. To a target, a partition looks like that loss. |
| The shard waits | Chosen. It costs changes of names while every target is down, on clusters with a backup. |

| For pages with few copies | Outcome |
| --- | --- |
| Acknowledge only with a quorum of copies | Rejected. Checkpoints would stop on a cluster that can still store them. |
| The restore reads every announced target | Chosen. A server that is destroyed together with the metadata now makes `backup diff` exit with 1 and name it. |

| For cross-shard operations | Outcome |
| --- | --- |
| The coordinator replies after the participants have logged | Rejected. A retry gets the stored reply, so it would have to wait too. |
| A participant votes only behind an unsealed page | Chosen. It seals again as soon as it has applied the change. |

A full target takes one page without batches from its compaction reserve. My first version sealed again after that page, so
each deletion would have used another 4 KiB. The shard now seals only after an ordinary page has succeeded.

## Tests

Three new planted bugs are caught within 11 s each. In 800 seeds, 145 diffs were complete, and 30 runs unsealed a log on full targets.

Three tests made changes while no target could take a page, which now waits:

| Test | Change |
| --- | --- |
| `ChangeLogNamesWhatEachRestoreTookBack` | Its two changes start during the outage and must succeed after it |
| `restore_with_late_servers` | The operator declares the two stopped servers lost first |
| `ReplacedBlobsStayUntilTheirSuccessorsAreLogged` | The disks are full instead of failing all writes |

The tests found two faults of the new code. An empty disk waited for the restore, which waited for the disk's predecessor. And a page
that had to announce draining targets was never followed by one that did not.
