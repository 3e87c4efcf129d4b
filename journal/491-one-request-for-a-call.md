# One request for a call

**Problem.** After [471](471-path-walks-in-the-mount.md), a rename at depth 7 sent 41 requests, `mkdir` 6, and `stat` and a create 2.
A path with `./`, and each call from a container, asked every ancestor's shard.

## Design

| Change | Why it is right |
| --- | --- |
| A rename follows both paths from memory | The kernel repeats only the second walk after ESTALE there. So the first path's steps stay pending, whatever happens in between, until the lookup of the source or the rename itself carries them. ESTALE from those repeats the whole call |
| The lookup before a create gets ENOENT from memory | `lookup_open()` sends a second getattr of the directory only if it has no valid entry, the mount is writable, and no path-based security module has refused. The create is then exclusive, and an existing name gives ESTALE |
| So do those of `mkdir`, `symlink` and a rename's target | The shard decides the change. ENOENT would detach an entry that the kernel has, so a bounded set of hashes says which names it may have |
| The source of a rename comes from memory if this mount has just created it | The kernel discards its attributes, and has no target to compare its type with |
| The getattr of `stat`, `access` and a directory's `open` repeats the lookup's attributes | The path shows that the lookup was the last one, so that getattr is certain to follow. The registers must be the same too |
| `opendir` sends nothing after that | The lookup has returned the mode |
| The lookup of an `unlink` gets an invented inode | The kernel has no entry of the name, and the shard decides. A failed change costs a log write, so the thread's previous `unlink` must have succeeded |
| `.` in a path | It costs one more getattr of the same directory |
| A table of mount points for each root directory | Each mount namespace has its own mount ids. A table is dropped after 1 s, because its descriptor keeps the namespace alive |

A wrong guess that a file is new costs a walk without memory, about 20 requests, and a right one saves 1. So a thread must have created its previous file, and
each wrong guess multiplies that count by 4. My first version never lowered the count, and the tests' threads soon never guessed.
The previous create also shows that a module such as SELinux, which judges after the getattr, permits creates. Otherwise it would turn an existing file into EACCES.

`mkdir` is not repeated after ESTALE from its last lookup. A refused path there becomes ENOENT, and the getattr that follows gets the ESTALE.

## Not built

| Idea | Verdict |
| --- | --- |
| The lookup itself creates the file | A sandbox that forbids the create would leave the file behind |
| A non-exclusive create after the guessed ENOENT | It would truncate a file before the kernel's checks, such as ETXTBSY |
| `unlink` of a cached name in one request | A placeholder for a file that other threads use can displace their replies |
| `..`, and paths through a symbolic link to the mount point | The mount would have to predict a walk that it does not see |
| Listings with attributes | Without a lease each `stat` must reach a shard after it has begun, so they would save nothing |

## What the tests found

- The simulation gave ESTALE for `rename("a", "a/b")`: the second walk was taken for the lookup of the source. Such a call uses no memory.
- It also gave ESTALE from `opendir` with `parallel_renames`, after a stale path had used the only retry. The retry of an open now keeps its directories' nodes.
- It gave ENOENT for a `stat` of a partitioned directory that was replaced while its times were merged. That bug was older.
- A source from memory skipped the removal of a moved directory's old name, and the rename then moved that node. An existing test of moved directories showed it.

## Measured

One caller, depth 7, 300 calls each, one metadata node with 3 shards. The load average was about 90 on 32 cores, so only large changes of the CPU time mean something.
Each row depends on its own change.

| Call | Requests before; after | CPU of the mount, µs | Of the servers, µs |
| --- | --- | --- | --- |
| Create, write, close | 3.4; 2.3 | Too noisy | |
| The same and `rename` | 44.5; 3.3 | 2,844; 761 | 2,841; 625 |
| `rename` of another file | 41; 2 | 749; 329 | 596; 116 |
| `stat` | 2; 1 | 131; 155 | 38; 26 |
| `stat` with `./` | 21; 1 | 475; 310 | 291; 92 |
| `mkdir` | 6; 1 | 289; 193 | 179; 150 |
| `opendir`, `fstat`, one listing | 5.7; 3.7 | 298; 291 | 100; 99 |
| `open`, `fstat`, `read`, `close` | 3; 3 | | |
| `unlink` of a cached name; of another | 2; 2 and 2; 1 | | |
| `chdir` | 17; 3 | 459; 174 | 287; 51 |

`ridge bench checkpoint --workload small --scale 0.008 --interface mount --storage 8 --meta 3 --clients 4`, three alternating runs at a load of about 75.
Cells are µs of CPU for a file. The later build also has POSIX ACLs and other unrelated changes.

| | Mount | Metadata nodes | Caller |
| --- | --- | --- | --- |
| Before | 648; 752; 557 | 769; 860; 492 | 476; 531; 373 |
| After | 545; 640; 596 | 455; 446; 444 | 405; 469; 430 |
| Before, `--rename` | 3,014; 2,935; 2,684 | 5,323; 4,576; 4,247 | 1,607; 1,540; 1,434 |
| After, `--rename` | 1,416; 1,379; 1,355 | 1,146; 949; 1,050 | 1,032; 1,037; 1,008 |

**What is left.** In a profile of that burst, /proc and the threads that read paths took about 12% of the mount's CPU. One thread in place of two lowered a `stat` from
217, 185 and 164 µs to 134, 181 and 140 µs. Reading FUSE requests and replying to them took 29%, and their handlers more. The kernel sends two requests for each directory, and
a third with ACLs unless the caller owns it. Only a timeout in the kernel removes them, and that needs a clock.
