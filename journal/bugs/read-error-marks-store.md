# A short period of read errors marked a sound metadata store as damaged

Found by a model that read the code.

- **Cause.** A read error restarts the node, which verifies its store at once. Any error of that verification counted as damage. The thread then replaced
  its store, or exited until an operator removed the marker if it was the only node.
- **Fix.** Only a wrong checksum is damage at once. Verification is repeated for 60 s after read errors.
- **Test.** `StoreDamageTest.AReadErrorDuringVerificationIsNoDamage`.
- **Cost.** The rebuild after a bad sector starts 60 s later.
