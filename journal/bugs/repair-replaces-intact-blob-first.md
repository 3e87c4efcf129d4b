# Repair gave the last free domain to a blob that was still intact

**Problem.** Simulation seed 70001462 reported `data loss within tolerance`: a 2+2 file on four servers was lost after damage on two.

| Time | Event | Units of chunk 0 |
| --- | --- | --- |
| 11.49 s | storage-2 returns with an empty disk | Its unit is lost |
| 11.63 s | An operator declares storage-1 failed, with an intact disk | Two units need a domain, and only storage-2 is free |
| 11.74 s | storage-1 returns, while repair rebuilds **its** unit on storage-2 | storage-2 has a lost unit and a new one. The blob on storage-1 is unreferenced |
| 11.93 s | The metadata node crashes before repair can use storage-1 | |
| 12.05 s, 12.73 s | Bit rot on storage-3, and storage-2 is emptied again | One unit is left |

**Which side was wrong.** The product. The log names both disks of storage-2, targets 3 and 5, among the sources of one stripe. Repair replaced blobs
in the order of their units. So it exchanged an intact blob for a new one and left the lost one lost, and one server could destroy two units.
The same happened beside a drain, and beside a server that was only down for the failure delay.

**Wrong guesses.** That the check should count a server that was declared failed as damaged. That would have hidden this bug. That the last blobs of a returned
server are collected: a blob is deleted only after its replacement is committed.

| Option | Result |
| --- | --- |
| Keep the old blob after its replacement | Rejected: a layout has one blob for each unit, and the lost unit would still stay lost |
| Never use the domain of another lost unit | Rejected: if that unit has no source, the domain stays unused |
| Sort the replacements: lost in a writable domain, other lost ones, those whose server may return, intact ones | Chosen. The map does not say whether an operator failed a disk or replaced it, but a replaced disk makes its domain writable |

**Tests.** The three `RepairOrder` tests. Without the fix, each ends with a lost file.
