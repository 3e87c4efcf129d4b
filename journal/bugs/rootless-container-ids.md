# Two faults in rootless containers

Found by a model-run check.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| A mount with a user key started in a user namespace, and could not use the files that it created | The kernel changes no inode whose ids the mount's namespace lacks. The check at the start exempted uid 0, also that of a namespace | The mount refuses to start unless the key's uid and first group are mapped, or it is read-only. It does not translate ids | `test_mount_in_a_user_namespace_serves_its_user_or_refuses` |
| A container's root got EPERM from `chmod` of a file with a mapped owner and an unmapped group | The shard required both ids for each capability. `inode_owner_or_capable` (fs/inode.c) requires only the owner | Changes of the mode, ACLs and times follow that rule | `test_root_of_a_container_changes_a_file_of_an_unmapped_group` |

**Cost.** None. Setting a user attribute on a sticky directory still needs both ids.
