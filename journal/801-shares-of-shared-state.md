# A share of the space, the trash and the audit log for each user

## Open files without a name

[An earlier fix](bugs/l2-quota-bypasses.md) left their size at the unlink uncharged, because a shard learns of a close seconds late, and `rm` must free a quota at once.

| Option, by reasoning | Outcome |
| --- | --- |
| Charge a file once a later report lists it as open | Rejected: a writer fills a small cluster within the 3 to 6 s until then |
| Charge it at the unlink, and let a refusal wait for the reports | Chosen. The counters already give these bytes, as `byte_count` minus the named files' `logical_bytes`. A request waits only if it would fit without them, and only until 8 s after the first wait for the same totals |
| Send the keep-alives at once after a removal | Tried. `quota get` raced with them, and `test_usage_does_not_wrap_around` failed. Now the reply asks for a `ReportCloseRequest` if the file is charged and open in the remover's session, and that ends the charge |

A file that only expired sessions have open stays uncharged, or a crashed job would block its owner for a day.

## The trash's metadata

A fixed limit for each user would either purge a removed checkpoint of 40 million files or not protect a small disk. So shares matter only while a disk is filling.
Then the largest ones are halved in rounds, down to 4 MiB. The purge filters the index of expiry times, because an index by owner would add two writes to each removal.
A file's attributes are weighed when only the trash keeps it, because they can still grow after the unlink.

## The audit log

A stream for each uid would multiply the log's bound, and the reader's requests, by the number of users. The stream stays one sequence, with gaps.
An index of each uid's batches finds the oldest one of the largest share.

## Credentials

A shard refuses more groups or mapped id ranges than Linux allows. A lower limit would refuse valid callers.
