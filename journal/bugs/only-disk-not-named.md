# The status did not name a running server's only disk

Found by a model that did not write the code.

- **Symptom.** When that disk died, `failed_disks` stayed empty.
- **Cause.** A server counted as running only if one of its targets was up.
- **Fix.** The root group records whether the server answered the probe. A server that is still opening its disks does not count. It keeps probing a failed target while its server answers. As with several disks, the server is also in `down_servers`, which lists servers with a target that is down.
- **Test.** `test_status_names_the_only_disk_of_a_server`.
- **Cost.** Each new root leader probes the failed targets once.
