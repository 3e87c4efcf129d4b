# Mirror removals dropped the contents from before `O_TRUNC`

A lead from a model that did not write the code, confirmed in the simulator.

**Symptom.** A file was converted while a writer had it open after `O_TRUNC`. After the loss of one server, `lost restore` was refused, or returned the
first part of the new contents.

**Cause.** Resync gives a new mirror only the present contents. Removing the old mirrors dropped the retained snapshot, or its redundancy.

**Fix.** The deciding transaction refuses to delete or split the last mirror with that snapshot. A conversion to a redundant layout must leave two.
Its write hold lets the writer reach its close and delays the next `O_TRUNC`, so a file that is rewritten in a loop is still converted.

**Test.** `TruncatedFile` in `tests/simulation/files`.

**Cost.** A conversion is refused if one such open lasts through three holds, 14 s. A file that was empty at the open is not affected.

**Rejected by reasoning.** Keeping the snapshot's copies without their mirrors. A restore would have to add the mirrors again, because it needs their parity.

**Follow-up.** A model that did not write the code found that `--dry-run` missed the new refusal. It now checks the removals too, in the same tests.
