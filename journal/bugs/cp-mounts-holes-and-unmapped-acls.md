# `ridge cp` recursed through a mount, filled holes, and refused unmapped ACLs

Found by a model that did not write the code.

**Symptom.** A mount below the source was copied into itself without end. Files of up to 8 MiB lost their holes. In a user namespace, a file whose ACL names an unmapped id was refused.

**Cause.** Only operands were compared with the destination. A small file was read and written in one piece. The decoder of ACLs refused the id -1, which Linux shows for an unmapped one.

**Fix.** Each source directory is compared with the directories above its target. A small file is still read at once, and so from one version; if it has fewer blocks than its size, its blocks of zeros become holes.
Only the metadata service refuses the id -1. A plain copy restricts its mode to the ACL as before, and `-p` fails, because it cannot keep the entry.

**Test.** `test_copy_skips_its_destination_in_a_mount_below_the_source`, `test_copy_keeps_the_holes_of_a_small_file` and `test_copy_of_a_file_whose_acl_has_an_unmapped_user`.

**Cost.** A small sparse file takes the requests of a large one. Other files take none more.

**Regression.** A model-run check found that `cp -a` filled an existing 0755 directory and only then failed on the ACL, so a denied user could read the entries.
An existing directory was restricted to the source's mode, without its ACL. It is now restricted to both before it is filled.
Test: `test_existing_directory_stays_restricted_if_its_acl_cannot_be_copied`.
