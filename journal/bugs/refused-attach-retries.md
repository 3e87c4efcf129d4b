# A refused `disk attach` kept trying

Found by a review of the journal and the code.

- **Symptom.** A detached disk joined later, although its `attach` had failed.
- **Cause.** Every failed opening started the background retries.
- **Fix.** A detached directory stays detached until an `attach` succeeds.
- **Test.** `test_refused_attach_leaves_the_disk_detached`.
