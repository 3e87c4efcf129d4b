# Creates, deletions and splits a second (G6, G10)

## G6

1,000,000 creates a second on 32 cores leave 32 µs for each, the client and five replicas included. 2142576 needs 44 on a quiet machine.

Two items stood out in its profile. Inserting into the write buffer's tree was 18% of the metadata samples, although followers never read that tree. And a put
held 22 KB of coroutine frames in the client, whose own samples were mostly in those frames' functions.

| Attempt | Its own gain (8-core machines, three alternating runs, 400,000 files, five replicas) |
| --- | --- |
| Keep a group's buffered writes unsorted until they are read (2c7a129) | Metadata CPU for a create from 36-39 to 33-38 µs. Applying entries fell from 22% to 10% of the samples, but part of that moved to the thread that writes tables |
| The leader remembers its last four reads, since an unlink reads its name three times and its inode twice (c25a60a; measured together with applying by the tick) | Deletion from 3.9-4.1 to 2.0-3.6 s |
| `return_value` forwards its argument (79a27fa). Each `co_return` had added a temporary result to the frame | The largest frames from 5,536 and 4,592 to 2,072 and 2,288 bytes. Client CPU from 27-29 to 18-26 µs, and in one directory from 27-32 to 20-23 |

Wrong guess: that the frames were large because of the client's own locals, which would have meant rewriting its write path.

`--workload metadata --storage 16 --tls` on 32 cores, alternately. Other work disturbed the later pairs.

| | 2142576 | 6edc598 |
| --- | --- | --- |
| 2,000,000 creates, s | 3.16, 4.14, 5.58 | 3.00, 4.05, 3.34 |
| Their deletion, s | | 3.08, 3.97, 3.71 |
| Metadata CPU for a create, µs | 22.4, 25.9, 29.8 | 22.3, 27.9, 19.6 |
| Client CPU, µs | 21.4, 24.4, 26.4 | 17.8, 23.0, 15.2 |

G6 is missed: 494,000 to 666,000 creates and 504,000 to 650,000 deletions a second. At this size the metadata CPU shows no gain; the new program also has quotas.
One directory was not measured again at full size. What remains is flat: no function of ours exceeds 5%.

## G10

The command runs on one thread, so 40,000 splits in 1 s leave it 25 µs for each. On a busy machine it used about 60, a third of that for building and printing JSON. An
ordered JSON object copies all of its members whenever it grows, so results are now built in reserved objects (2f296e8). That change was not timed alone. The metadata
nodes' profile of a split is flat, and the changes above apply to it.

With 6edc598, at a load average of about 60, three splits took 2.11, 1.72 and 1.49 s, and the writers slowed by 10%, 20% and 18%. The time is missed.
