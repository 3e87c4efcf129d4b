# An empty --gid gave a key the root group

Found by a model-run check of 0.5.0.

**Symptom.** `key create --gid ''` made a key of group 0, and `--gid 0100` one of group 64.

**Cause.** CLI11 converts an empty string to zero, and reads C prefixes.

**Fix.** `--gid` and the integer options of `bench checkpoint`, the only ones left with that conversion, use the project's decimal parser.

**Tests.** `test_malformed_group_id_is_a_usage_error`, `test_group_ids_are_decimal`.
