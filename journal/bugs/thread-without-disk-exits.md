# A storage thread ended when none of its own disks opened

Found by a model that did not write the code.

- **Symptom.** With several threads, such a disk was never tried again and could not be attached.
- **Cause.** Each thread counted only its own failed disks.
- **Fix.** The threads share the count, and the server exits only if no disk opens.
- **Test.** `test_thread_without_a_disk_opens_it_later`.
