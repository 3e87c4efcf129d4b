# A create gave the kernel a size that another client had already changed

**Found by:** a failure of `test_late_create_keeps_the_size_of_a_later_save` in a loaded CI run.

**Symptom:** `sendfile` of a new file copied nothing, although another client had extended it before `open` returned.

**Cause:** the save came before the mount had registered the file, so it waited for no refresh. The mount noticed the change, but refreshed only after its reply.

**Fix:** in that case the mount fetches the attributes again before the reply, and holds back other replies for the file meanwhile.

**Test:** the case of that test that delays the mount. It failed in 3 of 4 runs before.

**Cost:** one request for a create that races with another client's change.
