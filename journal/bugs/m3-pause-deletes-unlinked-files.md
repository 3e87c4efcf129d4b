# A pause deleted unlinked open files

It was a documented limit.

**Symptom.** After a pause of 30 s, reads of a client's saved scratch files gave ESTALE.

**Cause.** The expiry of a session released all of its opens.

**Fix.** An expired session keeps its opens for 24 h. They are stored at the expiry. Each open and each lease of a readable file is also stored before its reply, because
a new leader gets no report from a silent client.

The first fix kept only the files that were unlinked before the silence. It also stored the end of the retention as a wall time. Simulation seed 10005620
on bf94b79 showed that a clock that jumps back keeps the files for weeks. One that jumps ahead deleted them early. Leaders now count their run time, and store the rest every 30 minutes.

A model that did not write the code then found that the closed files of Python's multiprocessing workers kept their space: they exit without closing their session, before
a keep-alive omits the files. `ridge_close` now tells the shard, at one more round trip (`test_closed_files_are_freed_after_an_exit_without_handlers`).
Another such model found that a copy did not report its source, and that a close beside another thread's open was not reported. That close now goes with the shard's next report.
A worker whose last close overlaps a failing open can still leave its latest files for a day.

At first only the opens that had outlasted a keep-alive were stored, so a failover forgot those of the last 9 s. A delayed report of a close could also
end a later open. Opens now carry the number of close reports before them, and a leader ignores a report that it cannot order after them.
Retaining every unlinked file for a session that never reported was rejected: after a power loss, no deletion would free space for a day.

**Test.** `Sessions.UnlinkedFileOfASilentClientLivesForTheRetentionTime`, `ExpiredSessionKeepsItsOpenFilesThatAreUnlinkedLater`, `RetentionIgnoresTheWallClock`,
`test_unlinked_file_outlasts_the_session` and `test_open_file_survives_an_unlink_after_the_session_expired`. The first, and
`test_paused_mount_cannot_write_after_it_lost_its_lock`, expected the deletion, and now expect the file.
`NewOpenOfASilentClientSurvivesAFailover`, `LeasedFileOfASilentClientSurvivesAFailover` and `LateCloseReportDoesNotEndALaterOpen` cover the last two gaps.
The simulation no longer excuses a deletion by any expiry, and catches the planted bug `open-not-stored` in 5 of 1,200 seeds.

**Cost.** The open files of a crashed client keep their space for 24 h. The first open or lease of a file waits for a log write.
