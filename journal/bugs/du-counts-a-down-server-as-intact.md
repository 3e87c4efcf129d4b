# `du` counted a down server as intact (F7)

Found by a model-run review of the promises of 0.5.0.

**Symptom.** With one of two servers down, `status` counted a two-mirror file as unprotected, and `du` did not. It only warned on stderr.

**Cause.** `du` adds up stored flags, which change only when a server is declared failed.

**Fix.** `du` probes the servers. If one is down, it first runs the last phase of the scan of `resync wait DIRECTORY`, which lists the tree's files that the outage exposes.
With `outage_root_ids`, the scan omits those that the stored flags already count. A file as operand gets the verdict of `ridge layout`.

| Option | Why not |
| --- | --- |
| Assess the chunks in the tree job | A tree with a quota has no job, and a job would read the chunks of every file |
| Store the flags when a server goes down | A reboot would rewrite each of its files twice |

**Cost.** One probe for each command. In an outage, the directory operands share scans of all chunks on the down targets, and a file operand needs read permission.
The field belongs to format version 6, so the warning remains until `upgrade finalize`.

**Lost files in the trash**, the other half of F7, are marked by `trash list` (`is_lost`), and `trash restore` reports them. That is unchanged.

**Test.** `test_du_counts_a_file_on_a_stopped_server_as_unprotected`.
