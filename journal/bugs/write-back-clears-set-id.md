# An earlier store cleared the set-id bits of a later chmod

Found by a model that did not write the code.

**Symptom.** A store into a shared mapping, `fchmod(06755)` and `close` left the mode 0755.

**Cause.** The page was written back after the `fchmod`, and its commit cleared the bits.

**Fix.** A `chmod` that sets such bits writes the dirty pages back first, as a change of the modification time does.

**Test.** `test_set_id_bits_outlast_an_earlier_store`.
