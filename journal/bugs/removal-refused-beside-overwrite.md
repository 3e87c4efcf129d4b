# A safe `mirror delete` or `convert` was refused after an overwrite

Found by a model that did not write the code, in the fix of B3.

- **Symptom.** One overwrite during the verification of a large mirror made the command exit with 3.
- **Cause.** The replaced blob was deleted before its turn to be read, and counted as missing.
- **Fix.** A blob that could not be read counts only if its chunk still references it.
- **Test.** `UnreadableCopy.BlobReplacedDuringVerificationDoesNotCount`, in the simulated cluster.
- **Cost.** One read of the chunk's record for each chunk with such a blob.
