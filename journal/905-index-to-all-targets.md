# A sole voter sends its index to all targets

**Problem.** [Journal 845](845-sufficient-answers.md) counts the servers that answer, but only nine targets had the index ([bug](bugs/uninformed-targets-confirm-old-disk.md)).

| Option | Verdict |
| --- | --- |
| Count only the answers of the nine | The old disk would select them from its old map. A replaced disk is declared lost, so its uninformed neighbor would take its role and confirm the disk |
| The other targets get the index every 10 s | A copy from the last 10 s would pass, instead of 2 s |
| **Every target gets it every second** | Chosen. It removes the selection. The cost grows with the targets, but only with one metadata replica |

A change of the map no longer sends the index to targets that have a record. Otherwise N targets that start would cause N² requests.

**Empty disks.** A target without a record leaves both sides of the majority. If it counted as silent, a cluster whose disks were all replaced could never start.
So the shards serve once all targets have answered or are declared lost.

**Availability.** After a power cut, servers with replaced disks no longer help a shard to start while others are down.
