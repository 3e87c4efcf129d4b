# A symbolic link to an absent disk stopped the whole server

Found by a model that did not write the code.

- **Symptom.** A server with intact disks exited at its start with "File exists".
- **Cause.** Creating the directory gave `kAlreadyExists`, which the server takes for a mistake in its configuration.
- **Fix.** The opening goes on, and fails as for any absent disk.
- **Test.** `test_server_starts_beside_a_link_to_an_absent_disk`.
