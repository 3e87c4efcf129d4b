# Three leads on the libraries' renames, puts and removals

From reading, by a model that did not write the code. All were fixed in 5e75064.

| Symptom and cause | Fix | Test |
| --- | --- | --- |
| `fs.mv` ran the renames of chained lists concurrently, so one could replace a file before it was moved | Renames that share a path or tree run in order | `test_chained_renames_run_in_order` |
| A large `put` ignored `mode="create"`, and overwrote an existing file | It passes `RIDGE_EXCLUSIVE` | `test_large_put_can_be_exclusive` |
| A recursive removal returned its first error, so the ENOENT of a concurrently removed entry hid later ones | A missing entry below the path is no error | None; it needs a race |
