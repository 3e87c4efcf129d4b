# Space for new mirrors

**Problem.** `mirror convert -r` added the new mirrors of all files at once. At 75% full they took each other's space, although
each file alone fitted and would have freed more than it took. `mirror extend` accepted mirrors that could never fit. Their
reservation then took all free space from writers.

**Decision.** `SpaceAdmission` admits the additions of one command in order, against the free space that the targets report.
Conversions together get half of it. A single one gets all of it, and the resync reserves once nothing is being freed, so that a
conversion can still make room on a full cluster. A file that does not fit fails before anything is added.

**Wrong guess.** The first version counted only the parity for a mirror that gets parity: 12 MiB for a file of 48 MiB. It admitted all six
files of the test, and five failed. Resync also rewrites the data in stripes, so each takes 60 MiB until the old blobs are deleted.

| Option | Why not |
| --- | --- |
| One file at a time | Far too slow for millions of small files |
| Retry after ENOSPC | Writers fail while the attempts fill the store |
| Decide in the shard | Each shard sees the same free space, in steps of an eighth and late, so all of them would spend it |

Two commands see each other only through the reservations, a second or two later. They can together exceed the free space; a conversion then rolls back as before.
The [failure domains](bugs/extend-ignores-failure-domains.md) were added later.
