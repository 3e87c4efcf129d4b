# Seed 7307596 reports bytes that no write produced

**A fault of the check.** On 8d5bd20 the seed fails at 1.18 s, before its first fault, with "cell 7 of /files-0/file-0 holds bytes that no write produced".

**Cause.** A build that only adds log lines, and has the same trace hash, shows the cell: 1,100,000 bytes at offset 7,700,000. The read returned 688,608 of them, so the file ended at exactly 8 MiB.
They equal the first bytes of write 3, which followed an `O_TRUNC` and was acknowledged 53 ms after the read. The writer had saved the complete chunk 0, and not yet chunk 1.
Every byte was right. The model took a cell for one register, but only puts and appends are promised to be atomic. About 1% of the seeds allow cells of that size, and the read must fall between the two commits.

**Fix.** A cell is one register for each chunk that it touches. A file may end at a register only if a write that does not set the size covers it.
The workload is unchanged. With only the check changed, the log is the same up to the former failure, and the seed passes. docs/api.md now says where a write can be divided.

**Rejected.** Aligning the cells with the chunks: no `write` of this workload would cross a chunk boundary any more.

**Tests.** `CrossingCellTest.UnacknowledgedWriteMayEndOnlyAtTheChunkBoundary` starts with the seed's read. It and `RejectsAPartOfAPutAndAStaleOrCorruptSecondPart` require that
the model still rejects any other end, a part of an acknowledged write, a part of a put, and a stale or corrupt second part.
