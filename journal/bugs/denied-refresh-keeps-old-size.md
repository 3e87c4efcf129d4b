# A denied refresh left an old size for good

Found by a model that did not write the code.

**Symptom.** A file grew while its directory was not searchable for a user key. `sendfile` on that user's mount ended at the old size, also afterwards.

**Cause.** The refresh failed, the recall was acknowledged, and nothing repeated it.

**Fix.** A failed refresh is repeated every 0.5 s while the file is open. Until it succeeds, the mount is like one that is cut off.
Keeping the recall open was rejected: a user without access could then fail the owner's saves.

**Test.** `test_size_is_refreshed_after_a_directory_was_not_searchable`.

**Cost.** Two requests a second for each such file.
