# Permissions in the change log

**Problem.** After a backup, `chmod 600` and a restore, the file had mode 644 again, and `backup diff` printed nothing and exited with 0.
The log held only each inode's first name and generation, and nothing of the root directory. The removal of a second hard link, which
can be the only public path to a file, was just as invisible.

| Option | Result |
| --- | --- |
| Log and compare mode, owner and a checksum of the further names | Chosen. The diff prints the values to set again |
| Replay the last permissions | Not built. A file that was overwritten and then made public would show its old private contents, and a restore could not undo `chmod -R 777` |
| Replay only the removal of mode bits | Not built. It does not cover `chown`, so the report is needed anyway |

So a restore still returns to the permissions of the backup, and the operator has to correct them before users connect.

For names, the diff reports the last value that differs from the backup's, so that a change after a restore hides nothing. That rule is wrong for
permissions: after `chmod 666` and `chmod 600` it would tell the operator to set 666. It now takes the final value between each two restores.

Entries of format version 4 have no permissions. If one explains no other change, the diff names the file without values.
The larger entries were not measured.

## The end of the log

Old images of all disks equal a history without the later changes, so no reader can tell them apart. Each page now has its wall time.
After a restore, the diff prints the time of the last earlier page, and exits with 0 only with `--disks-are-current`.
