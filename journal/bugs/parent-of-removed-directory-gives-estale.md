# `..` of a removed working directory gave ESTALE

Found by a model-run check.

**Symptom.** `rm -rf ../build ../dist` in `build` failed and left `dist`, on one mount.

**Cause.** The kernel checks the search permission of the working directory with a getattr. The mount answered that only for `fstat`, and the retry starts from the same directory.

**Fix.** A removed directory [answers with its last attributes](../731-names-decided-in-the-mount.md), unless a lookup has just led to it. Its listing is empty. It costs no request.

**Tests.** `test_parent_of_a_removed_working_directory_is_usable`, and the planted bug `removed-directory-gives-estale`.
