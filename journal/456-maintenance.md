# Maintenance of a rack

**Problem.** A rack that was off for over 10 minutes was rebuilt in full. A longer failure delay would leave stripes without redundancy for hours.

| Question | Options | Choice |
| --- | --- | --- |
| What is stored | An end time; the time that is left | The time that is left, counted down by the leader and saved each second. A jump of the wall clock would end an end time early or never |
| For what | A domain; a target; a server | A server, so that one command covers `NODE` and `--domain`, and a disk that is attached meanwhile |
| The failure delay | Starts after the maintenance; runs during it | It runs, so the rebuild begins at the stated time |
| Stripes without redundancy | Fail the rack when another server stops; make the stored flags depend on down targets; scan | Scan. The first is the rebuild that we want to avoid. The second rewrites every chunk record of the rack twice |
| How shards learn of it | A field of the map; a request after the epoch of a server has changed | The request. It is sent only while a target is down, and the map keeps its format |

The scan assesses each layer by itself. A whole chunk has no redundancy while its newest patch awaits resync, and its older layers would then be rebuilt for nothing.
It replaces every unavailable unit of such a stripe, with the task that an immediate sync uses ([426](426-shard-confirms-saves.md)).

The first version scanned only the targets in maintenance. Its simulation failed in 48 of 60 seeds, because a second failure also exposes stripes that have no unit in the rack.
The scan now covers all targets that are down while any maintenance lasts.

Servers in maintenance do not count toward a mass outage. Otherwise three of them could multiply the failure delay of a real failure by 12.

**Limits.** A scan reads all chunk records of the stopped servers, after each change of a target's state, and otherwise for at most a ninth of the time.
Its duration on a large cluster was not measured. With two mirrors, every stripe of the rack lacks redundancy, so the rack is rebuilt at once.

**Tests.** `test_maintenance.py`, `scripts/simulate --maintenance` with two planted bugs, and the fault `maintenance`.
