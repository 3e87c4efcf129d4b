# `cp` and `cat` returned a mix of two versions

**Found by:** a model that did not write the code.

**Symptom:** a file above 8 MiB was replaced during a download, which exited with 0 and held bytes of both versions.

**Cause:** `cp` compared the generation in the handle's cached attributes, which only the client's own writes update.
`cat` had no check.

**Fix:** `OpenFile::read_generation` compares the generation of the layout that each read used. `cp` also checks after
each search for holes. `mirror read` had a correct check.

**Test:** `test_read_fails_if_source_changes` in `test_copy_atomicity.py`.

**Cost:** `cat` of a file above 8 MiB also fails if the file is only appended to. One more request for each hole; not
measured.
