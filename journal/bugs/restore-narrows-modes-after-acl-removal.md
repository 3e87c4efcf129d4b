# A restore made entries private after a user was removed from their directory's ACL

Found by a model-run check, on real processes.

- **Symptom.** Files returned with mode 0600 and directories with 0700, although nobody had gained access.
- **Cause.** `may_add_readers` counted each difference of the ACL entries or the group as a new reader.
- **Fix.** It compares the grants of each user and group. The conversion of search to read permission also keeps a mask nonzero now, since an empty mask disables the ACL.
- **What stays.** A restore that does narrow a mode prints no notice.
- **Test.** `AclRules.AddsReadersExactlyIfSomeUserGainsReadPermission` compares all pairs of 228 permissions with `find_denied_access`.
