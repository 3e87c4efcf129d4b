# Many directory moves into a quota tree time out (open)

**Found by:** A model that did not write the code.

**Symptom:** With 64,000 directories in the store, `ridge mv` of 600 directories into a tree with a quota exits with 3.

**Cause:** Each move scans every directory twice under the directory move lock: to measure the moved tree, and to resolve all trees again.

**State:** With the queue at that lock, an unrelated move waited 0.4 s in one run, instead of 27 to 59 s. The scans remain, and no fix was tried.

**Rejected by reasoning:** walking only the moved tree. A directory that is moved within the same quota during the walk would be missed, and
so would removed directories with open files. Both would keep their old trees, which turns a stall into wrong usage.

**Tests:** `test_many_directories_move_into_a_tree_of_a_large_store`, expected to fail.
