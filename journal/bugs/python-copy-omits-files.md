# Recursive Python copies omitted files and returned

**Found by:** a lead of a model that did not write the code. The unreadable directory was found while reproducing it.

**Symptom:** `put`, `get` and `copy` made an empty directory of a symbolic link to a directory. `put` did the same for a directory that it
could not list. A missing element of a list was skipped.

**Cause:** fsspec's `find` does not enter links, its `walk` omits what it cannot list, and its `expand_path` drops missing names.

**Fix:** the copies enter links, and refuse a cycle before they copy anything. The local walk raises its errors. Listed sources are checked first.
`copy` keeps the documented default of fsspec, `on_error="ignore"`. The test also showed that reading a link to `..` gave EINVAL; it now gives EISDIR.

**Test:** the tests of missing sources, links and the unreadable directory in `test_fsspec_contract.py`. 15 of their 16 cases failed before.

**Cost:** a linked directory is stored once for each link. A recursive `get` of a list makes one more request for each element.

**Later leads of such a model:** a missing element with brackets, such as `t[2]`, counted as a pattern without matches and was skipped. It is now
a missing file, also for `cat` and `mv` (`test_missing_listed_source_with_brackets_is_reported`). A recursive `copy` also skips a link whose referent
is not in the store. That stays, because fsspec documents it for `on_error="ignore"`.
