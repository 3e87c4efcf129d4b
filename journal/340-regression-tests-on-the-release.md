# Each known fault's test, run on 22a004f

## Problem

A regression test that has never failed may test nothing. The tests of W5, W7, W8, W10, W13 and W18 had not been run on 22a004f,
and those of W5, W7, W8 and W10 were C++ tests that need newer fixtures.

## Method

Integration tests ran unchanged, with `RIDGE_BUILD_DIRECTORY` set to a build of 22a004f. The four marked *new* were added for this.
The C++ tests of W16 to W18 were copied into a checkout of 22a004f and built there.

| Row | Test | On 22a004f |
| --- | --- | --- |
| W1 | `test_damaged_node_rebuilds_itself`, `test_only_copy_is_kept` | The damaged node does not start; it aborts on an assertion |
| W2 | `test_resync_wait_follows_the_servers_that_are_down`, `test_resync_wait_reports_files_without_redundancy` | Exit code 0, expected 1 and 3 |
| W3 | `test_policy_options_keep_what_they_do_not_name` | The policy has lost `--ec 8+2` |
| W4 | `test_unchanged_files_survive_conversion_and_rebalancing` | A server that joined after the backup does not start. See below |
| W5 | `test_file_that_is_always_being_written_is_restored_to_a_later_save` (new) | The second mirror's generation does not advance in 120 s. See below |
| W6 | Five cases of `test_mount_moved_directories.py` | ESTALE in four, ELOOP in one |
| W7 | `test_mapping_follows_a_put_through_a_name_on_another_shard` (new) | The mapping has the previous byte. So this fault, argued from reading, was real |
| W8 | `test_immediate_overwrite_waits_for_its_redundancy` (new) | The overwrite is committed with one copy |
| W9 | `test_failed_save_is_never_hidden` | A call that must fail succeeds |
| W10 | `test_write_is_saved_without_fsync_or_close` (new) | The file is still empty on the other mount after 20 s |
| W11 | `test_symbolic_links_in_a_mount_mean_what_they_mean_to_the_kernel` | It reads the decoy file |
| W12 | `test_change_by_another_user_clears_set_id_bits`, `test_second_lookup_in_one_directory_is_killable` | The mode stays 04777; the lookup hangs |
| W13 | `test_sparse_file_reports_its_holes` | 8 MiB of blocks, expected 4 KiB |
| W14 | `test_failed_disk_is_named_until_it_is_replaced` | `healthy`, expected `failed-disk` |
| W15 | `test_full_cluster_protects_accepted_writes` | 11 accepted files cannot be placed |
| W16 | `RecordSizes.SymlinksAreCreatedBehindAStalledRequest` | Aborts: "a write of 17105901 bytes is too large" |
| W17 | `Sessions.OpenOutlastsASlowCommit`, `RestoreTest.WallClockDoesNotExpireTheChangeLog` | The open inode is erased; the diff is empty and reports no error |
| W18 | `Codec.RefusesAnUnknownFieldUnlessItIsZero` | The unknown field is dropped without an error |

Two tests fail before their last assertion, so a temporary variant of each checked that assertion too:

- W4 without the added servers, and with 20 s for the deletions: the converted files are unreadable after the restore.
- W5 with sleeps in place of the waits: the restore returns the contents from before the first save.

The copy of W17's second test sleeps for 1 s before each jump of the clock, because 22a004f wrote its log in the background.
For W18, 22a004f also refuses a data directory of this version, and names both format versions.

## The search with two writers and two workers

At 22a004f this search of `specs/layout.pml` had 18 million states. It was documented, but not among the tests. Patches and second
copies then made it too large, and it was dropped.

Most states differed only in values that nothing reads again: the contents of a blob whose commit was refused, and whether a split or
the choice of a lost blob had been tried in vain. The model now clears such a blob, and repeats a refused split, which only adds behaviours.

| Search | Before | Now |
| --- | --- | --- |
| 2 writers, 1 worker | 3.5 million | 1.0 million |
| 1 writer, 2 workers | 5.6 million, not a test | 1.8 million, a test |
| 2 writers, 2 workers, no second copy: that of 22a004f, with patches | | 14 million, a test of about 80 s on a busy machine |
| 2 writers, 2 workers | Stopped at 30 million | 35 million in 4.5 minutes, without an error |

All 12 `BUG_` variants still violate an assertion, also with the largest bounds.
