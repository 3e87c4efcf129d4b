# wait-to-stop missed a failure during its wait

Found by a model-run check of 0.5.0.

**Symptom.** For a host with a metadata node and a storage server, it exited with 0 although another metadata node had failed meanwhile. The restart then stopped a second node of three.

**Cause.** It waited for the metadata replicas, for repair and for resync, each once. The last can take hours.

**Fix.** It checks the servers and the replicas again after the wait for resync, and repeats all three waits unless they hold together.

**Test.** `test_wait_to_stop_notices_a_later_metadata_failure`.
