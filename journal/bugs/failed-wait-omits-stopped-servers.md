# A failed `resync wait PATH` omits the files of servers that have just stopped (open)

- **Found by** a model-run check of 0.6.0. 0.5.0 has it too.
- **Symptom.** A tree has a file without redundancy and 20 mirrored files, whose servers are killed. A wait that starts at once exits with 3, and names only the first file. It never exits with 0.
- **Cause.** `FileWait::run` begins with the unprobed map, and skips its final probe if a file has failed.
- **Fix.** Not attempted. Repeating the waits after a failure too needs each path to be reported once. A probe before the first pass would double the probes of every wait.
- **Test.** `test_failed_wait_reports_the_files_of_stopped_servers` is expected to fail.
