# `rm -r` removed files outside its tree

**Found by:** a model that did not write the code.

**Symptom:** a subdirectory was moved to an archive before `ridge rm -r` or `fs.rm` reached it, and was emptied there. With a path in a
mount, `rm` also removed store files that another mount covered.

**Cause:** the walk entered a subdirectory by the inode number from a listing of any age, and knew no mount points.

**Fix:** a walk that changes files looks the name up again after it has read each page of a subdirectory. It is refused if a mount
point is below its path. A file that is a mount point is not taken for the store's file.

**Not changed:** the same tester showed that `cp` keeps writing into a destination directory that is renamed meanwhile. A program with an open
descriptor does the same, and so does a removal that has already entered a directory. docs/commands.md says so.

**Test:** `Operations.WalkSkipsADirectoryThatLeftTheTreeAfterItWasListed`, which fails without the lookup, and
`test_files_that_a_mount_covers_are_not_removed`, which failed before.

**Cost:** one lookup for each page of a subdirectory; not measured.
