# cp kept files of the earlier of two source directories

Found by a model-run check of 0.5.0.

**Symptom.** `ridge cp -r defaults/. overrides/. DEST` exited with 0, and left the large files of `defaults`.

**Cause.** All operands ran concurrently, so the slower copy won.

**Fix.** An operand whose destination is the destination directory itself, or has the name of an earlier operand, runs alone and in order. Other operands stay concurrent.

**Test.** `test_later_source_directory_wins`.
