# A refresh name exposed private files

Found by a model that did not write the code. inotify on the mount point showed the name `.ridge-refresh-ID`. Another
user opened a file below a 0700 directory through it, and a read of that handle aborted the mount.

**Cause.** Whoever looked the name up became the refresh thread.

**Fix.** The helper thread publishes its id before its first request, and only that id gets the file. The names are in a
hidden directory, so a watch on the root reports none.

**Test.** `test_refresh_reveals_no_name_to_a_watcher`.

**Cost.** Not measured.
