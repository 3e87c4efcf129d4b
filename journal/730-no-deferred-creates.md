# Deferred creates are removed

**Problem.** With `-o deferred_creates` ([333](333-exclusive-directory-leases.md)), `open` returned a reserved inode id before any shard had it. After a failover the new leader
refused that id, and the file got another. The kernel kept the first, so [mappings missed saves](bugs/deferred-file-has-two-ids.md). Three earlier bugs had the same source: a file that only its mount knows.

**Rule.** The option stays only if it gains a tenth of the main job's time. No new measurement was made. The existing ones:

| Measurement | Gain |
| --- | --- |
| The benchmark's `posix_burst`, an overwrite, or a shared directory (333) | None: they create with `O_EXCL`, create nothing, or get no exclusive lease |
| `small` through 24 mounts on 4 busy cores, beside batched steps, one run (333) | 2.77 to 2.53 s, or 9% |
| Creates with `O_TRUNC` against `-o leases`, three runs on a loaded machine ([640](640-cpu-of-a-mounted-burst.md)) | None in time. 3 to 13% of the mount's CPU time |
| A temporary name and a rename, 8 ranks on each mount, with 0.3.0 (333) | 22% more files a second. None with one rank on each mount |

| Option | Verdict |
| --- | --- |
| Store the reservations, so that an id survives a failover | A late create can still find its name taken, and then continues with another inode |
| Fail the descriptor whose id is void | Each failover would fail the saves of new files |
| Remove it (chosen) | It removes a file with two ids, and a kind of lease |

**Cost.** The job with a temporary name loses that gain.

**Compatibility.** The option is accepted as `leases`, which it implied, so an existing fstab still mounts. A shard ignores `should_be_exclusive`, so a mount of 0.5.0 then defers nothing.
The fields stay in the messages. 7ffb4314 has the code and `specs/exclusive.pml`.
