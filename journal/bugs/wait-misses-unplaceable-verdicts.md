# A wait for a directory missed that large files were unplaceable

**Found by** a model-run tester, in the unreleased [fix of the waits](resync-waits-starve-resync.md). 200 files of 2,500 chunks had three mirrors, and one of three servers had failed.
Before that fix, `resync wait` exited with 3 after 35 s. With it, the command reached its timeout of 100 s, and had reported 61 files.

**Cause.** A shard replies `kUnplaceable` only if the file's job ends during the request. A file released its permit after each request of a second.
So a longer job ended between two of its requests, and the next request started another job.

**Fix.** A file keeps its permit until its wait ends.

**Test.** `DirectoryWait.ReportsUnplaceableFilesWhoseJobsOutlastARequest`. Its failed tasks fell from 16,942 to 6,033.

**Cost.** 16 files that stay pending delay the results of the other pending files. The command cannot end before those 16 anyway.
