# `disk attach` of a copy stopped the server, and `rebalance_interval = "0s"` was refused

**Found by:** a model that did not write the code.

**Symptom:** the attach exited with 0, and the server then exited with all of its disks. The documented value did not
load.

**Cause:** the root group finds copies only within one registration, and an attach registers one disk. Every duration of
a configuration had to be positive.

**Fix:** the storage thread compares the disk id with those of its running targets before it registers. The setting
accepts zero.

**Test:** `test_disk_copies.py`, and `ConfigFilesTest.RebalanceIntervalMayBeZero`.

**Cost:** none.
