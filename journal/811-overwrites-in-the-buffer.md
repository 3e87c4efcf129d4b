# 811. Overwrites in the write buffer

A mounted small file wrote 10.5 keys, of which two stay ([810](810-counts-of-a-small-file.md)). The store's buffer kept each earlier value, so it became a table after about 45,000 files.
Compaction starts at a count of tables, and [690](690-where-the-time-goes.md) found that tables of twice the size save two fifths of its CPU time.

The buffer now has a hash table, and replaces a value of up to 16 KiB in place. A leader's point reads use that table too, and no longer sort the buffer.
300,000 files then made three tables of 9 to 12 MB. Before, 100,000 made two of 7 MB. The gain in compaction was not measured.

Cells are percent of the metadata nodes' samples in a mounted write, from one run each. The last two rows also have the other changes of 810.

| Buffer | Applying entries | The leader's reads |
| --- | --- | --- |
| A list, sorted into a tree for each read | 4.5 | 3.9 |
| With Abseil's hash set | 8.1 | Not recorded |
| With an open-addressing table, and 32 writes that prefetch their slots and records together | 5.3 | 2.1 |

Abseil's set waited for two cache misses for each write in turn. So the event loop gains about 1%, and the point is the tables.

## What went wrong

- The first version charged each record its real 104 bytes instead of 48. A removal overwrites nothing, so it would have made 1.6 times the tables. The charge is 48 again, and a record takes about 68.
- Overwrites alone never filled the buffer, and compressed entries hardly filled the log. A restart could have had gigabytes to replay. Four tests that fill the buffer with one extended attribute found that.
  Large values now take new memory, and a buffer ends after 256 MiB of writes.

**The cost:** a restart replays up to four times as many writes, and a snapshot copies its group's part of the buffer instead of sharing it.
