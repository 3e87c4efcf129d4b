# In Python, a pattern after `//` matched nothing

Found by a model that did not write the code, in the second fix of K5.

- **Symptom.** `fs.cat(["/run//*.nc", "/run/b.txt"])` returned only `b.txt`.
- **Cause.** The literal directory kept a trailing slash, so the names below it lost their leading one.
- **Fix.** The directory's trailing slashes are removed.
- **Test.** `test_pattern_after_a_double_slash_matches`.
- **Cost.** None.
