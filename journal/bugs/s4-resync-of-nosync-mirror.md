# S4: a writer overwrote another owner's `nosync` mirror

Found by a model that did not write the code.

**Symptom.** A user with write permission ran `mirror resync --only 2`, which destroyed the version that the owner kept
there, with no audit record.

**Cause.** The request checked only write permission.

**Fix.** Naming a mirror with `nosync` needs ownership and is audited. Any other request skips a mirror that gets the flag
while it runs, in the transaction that commits each chunk.

**Test.** `Audit.RecordsTheResyncOfANosyncMirrorWhichOnlyTheOwnerMayRequest`.

**Cost.** One commit for each such request.
