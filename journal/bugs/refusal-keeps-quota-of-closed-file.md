# After a refusal, a closed unlinked file kept its quota for 7 s

Found by a model-run review.

- **Symptom.** One mount held a file that another had removed. A write got EDQUOT, the holder closed the file, and the next write got EDQUOT too.
- **Cause.** Only the first refusal waits for closes. The holder did not know that the file had no name, so it reported the close with two ordinary keep-alives.
- **Fix.** Under a quota, the reply to a keep-alive names the reported files without a name. The holder then reports the close at once, and its own writes wait for that.
- **Rejected.** A wait in each refusal: every EDQUOT would take 8 s while the file is open.
- **Test.** `test_close_after_a_refusal_frees_the_quota`.
- **Cost.** One field of format version 6. Other clients still see the usage for about 0.1 s after the close.
