# Work that grew with the size of a chunk's record

Leads from a model that did not write the code, tried in the simulator. The tests are in `tests/simulation/files/large_record_test.cc`.

| Lead | Result | Fix |
| --- | --- | --- |
| A task with many layers outlasts its 60 s | Confirmed for repair, which replaces blobs one at a time. With 500 layers and 100 ms for a disk operation, each attempt was discarded, and the file kept a fault tolerance of 0. A fold of 1,600 layers did finish | The timeout grows with the replaced blobs and the layers |
| A listing decodes chunk 0 of 4,096 files in one step | Confirmed | A page ends at 512 KiB of large chunks |
| Eight mirrors approach the store's 16 MiB | The bound ignored the holes that resync copies to seven stale mirrors: 131,072 holes counted as 1.5 MiB instead of 12 MiB, before a snapshot. No abort was reproduced | The bound counts them |
| A drain skips candidate snapshots | Not confirmed: `Placement.DrainMovesTheBlobsOfBothSnapshots` | |
