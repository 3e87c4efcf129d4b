# `policy set` undid a concurrent change of another setting

**Found by:** a model that did not write the code.

**Symptom:** `policy set -N 3` succeeded during a `policy set -r --sync immediate`, and the directory then had `-N 1` again.

**Cause:** the command merged its options into the policy from its listing, and stored the whole result. So did `mirror convert -r`.

**Fix:** the request says which settings to keep, and the shard merges them in the transaction that commits. The command prints the
policy of the reply. The audit record names only the settings that the request changes.

**Test:** `test_concurrent_policy_changes_keep_each_others_settings`, which failed before.

**Cost:** two more fields in the wire format of `AttributeChange`.
