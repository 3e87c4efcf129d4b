# The status omitted a failed disk whose directory held another

Found by a model-run check of 0.5.0 on real processes.

- **Symptom.** A server started without one disk, and the device names shifted. `ridge status` named no failed disk.
- **Cause.** `list_failed_disks` kept one target for each directory.
- **Fix.** It omits only a target that is declared lost and has a successor. The reason says that the directory holds another disk, so that nobody detaches that one.
- **Test.** `test_status_names_a_failed_disk_whose_directory_holds_another`.
- **Cost.** A replaced disk stays listed while another directory of its server has no disk.
