# Pickled and inherited files, and walks through links

Found by a model-run check of 0.5.0.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| A pickled file read another file that had taken its name | The pickle had only the path | It has the inode number, and a mismatch gives ESTALE | `test_pickled_file_refuses_another_file_with_its_name` |
| A forked child hung in `read` | Another thread held the position's lock at the fork | Each process has its own lock | `test_forked_child_reads_a_file_that_a_thread_was_reading` |
| `walk` followed a cycle of links | `ls` reports a link to a directory as a directory | It checks each subdirectory, at one more request for each | `test_walk_does_not_descend_into_links` |
