# `mirror delete` and `split` removed the last copy of bytes saved during their verification

Found by a model that did not write the code, in the fix of B3.

- **Symptom.** A client appended while the command read the other mirror. The server of the new blob was destroyed, and the command still exited with 0.
- **Cause.** The decision checked only the targets of the blobs that had been read. The fix of B3 had widened that window to the time of reading a mirror.
- **Fix.** A `BlobRecorder` sees every chunk of the file that is stored from the start of the verification. The deciding transaction requires all targets
  of a mirror to be up, and none of its blobs to have been marked as missing. A scan in that transaction was rejected: its length has no bound.
- **Test.** `UnreadableCopy.BlobsSavedDuringVerificationMustStayAvailable`, in the simulated cluster.
- **Cost.** A removal is also refused if a target went down after a blob had moved away from it. A second run then succeeds.
