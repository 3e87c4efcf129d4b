# A pause deleted unlinked open files

It was a documented limit.

**Symptom.** After a pause of 30 s, reads of a client's saved scratch files gave ESTALE.

**Cause.** The expiry of a session released all of its opens.

**Fix.** An expired session keeps its opens for 24 h. They are stored at the expiry. Those that outlast a keep-alive interval are stored before it, because
a new leader gets no report from a silent client.

The first fix kept only the files that were unlinked before the silence. It also stored the end of the retention as a wall time. Simulation seed 10005620
on bf94b79 showed that a clock that jumps back keeps the files for weeks. One that jumps ahead deleted them early. Leaders now count their run time, and store the rest every 30 minutes.

A model that did not write the code then found that the closed files of Python's multiprocessing workers kept their space: they exit without closing their session, before
a keep-alive omits the files. `ridge_close` now tells the shard, at one more round trip (`test_closed_files_are_freed_after_an_exit_without_handlers`).

**Open.** An open of the last 9 s is not stored yet, so a failover before the expiry forgets it. Closing that gap needs a log write in each open (`known_issue_new_open_of_silent_client`).

**Test.** `Sessions.UnlinkedFileOfASilentClientLivesForTheRetentionTime`, `ExpiredSessionKeepsItsOpenFilesThatAreUnlinkedLater`, `RetentionIgnoresTheWallClock`,
`test_unlinked_file_outlasts_the_session` and `test_open_file_survives_an_unlink_after_the_session_expired`. The first, and
`test_paused_mount_cannot_write_after_it_lost_its_lock`, expected the deletion, and now expect the file.

**Cost.** The open files of a crashed client keep their space for 24 h. A session writes one record for each keep-alive in which its long opens have changed. Not measured.
