# A mount in a user namespace refuses a file whose ACL names an unmapped id

- **Found by** a model-run test. It is open.
- **Symptom.** After `setfacl -m u:4444:r`, other users than the owner get EINVAL from `open` and `opendir`, if their mount runs in a user namespace without uid 4444.
- **Cause.** Linux converts the ACL in the mount's namespace, and `posix_acl_from_xattr` fails for an unmapped id.
- **Not tried.** The mount could omit those entries. Linux caches one ACL for permission checks and `getxattr`, so `setfacl -m` would then store the shorter ACL, and remove denials.
- **Test.** `test_mount_in_a_user_namespace_reads_a_file_with_an_acl[4444]` is expected to fail. A mount on the host is not affected.
