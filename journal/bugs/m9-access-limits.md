# Four gaps in access control

**Found by:** a review of the journal and the documents.

**Symptom:** `key revoke` did not name a failed server that had not confirmed. The page showed layouts below private
directories of uid 65534. `local up` and `init` created 0777 directories under umask 0. A user key saw all users' hosts
and jobs in `top`.

**Cause:** failed targets were skipped, the page acted as a real uid, the directories took the umask alone, and
`get_load` ignored its caller.

**Fix:** only removed targets are skipped. The page acts as uid and gid 4294967295. The directories are at most 0755. A
user key gets only its own row.

**Test:** `test_access_limits.py`.

**Cost:** `key revoke` can wait 10 s for a failed server that does not answer.
