# The permissions of contents that return

**Problem.** Links, splits, `lost restore` and `trash restore` each had their own rule, and each applied the present permissions
to something earlier. Five checks got a set-ID program or private bytes that way. The rules are now in `src/meta/restore_permissions.cc`.

| Question | Options | Choice |
| --- | --- | --- |
| Earlier contents of a file | Extend `disclosed_generation` to renames and links; or always only the owner | Always. A `chmod` or a move of any directory above also adds readers, and no record of the file shows it. Cost: the owner runs `chmod` after a split of a stale mirror or a `lost restore` |
| Set-ID bits of earlier contents | Keep them for the owner and root; or never | Never. An owner can keep its own program in a `nosync` mirror until root gives the file another group's bit |
| A restore into a directory that was opened since | Refuse; or narrow the mode | Narrow. After a refusal, the only remedy would be to close a directory that others use. A file with another name is refused, because its mode is shared |
| Another user restores a name | Compare contents; or the change time | The change time, which the owner cannot set. It also refuses the earlier of two removed hard links, which the owner can restore |

The directories further up are not compared. An entry would have to record the permissions of its whole path, and a removal does not read them.
