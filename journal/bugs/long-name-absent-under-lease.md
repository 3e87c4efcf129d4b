# A name of over 255 bytes gave ENOENT on a mount with leases

**Symptom.** pjdfstest failed 6 of 8,798 checks with `-o leases`, and none without: `chmod`, `chown`, `lchown`, `rmdir`, `truncate` and `unlink` of an
overlong name did not give ENAMETOOLONG.

**Cause.** `KernelLeases::find_entry` answers from the leased set of a directory's names before `NamespaceClient::lookup_entry` validates the name.

**Fix.** `LeaseCache::is_name_absent` is false for an invalid name, which covers all of its callers. The cost was not measured.

**Test.** `test_long_name_is_refused_after_lookups_of_missing_names`.

**The mount tests with leases.** Their first run with `RIDGE_TEST_MOUNT_MODE=leases` showed no wrong data. 19 tests that count requests now state `noleases`.
With leases, some calls cost more requests than without:

| Call | Without leases | With leases |
| --- | --- | --- |
| Create, write, `fsync` and close | 2 | 3 |
| `unlink` of an uncached name | 1 | 2 |
| `rename`; `rename` to the parent | 1; 1 | 2; 3 |
| Requests for partition times in the test of a `stat` below a partitioned directory | 0 | 8 |

[655](../655-no-extra-requests-with-leases.md) removes these.
