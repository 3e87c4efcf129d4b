# The trash's budget made removals skip the trash on a healthy disk

Found by a model that did not write the code, before the [budget](../925-trash-budget.md) was released.

- **Symptom.** With 16 threads and 1.2 GiB free of 2.1, `rm -r` of 12,000 long symbolic links put only 11,080 into the trash. `ridge status` had no warning.
  On a tmpfs with `size=0`, each shard kept only its first removal.
- **Cause.** Each thread got an equal part of the spare bytes, also when only one was busy. A file system without a size limit reports no available bytes, so its budget was always 0.
- **Fix.** The budget applies only while the thread's measurement shows a disk that is filling or full.
- **Test.** `test_metadata_disk_without_a_size_limit_keeps_the_trash`. The first symptom depends on the speed of the removal, so it was only run by hand.
- **Cost.** The trash of a healthy disk grows without a bound until the next measurement: 50 ms, or 500 ms with at least 1 GiB free.
  With three disks of 200 MiB that were just over half free, 3 of 10 runs of `rm -r` touched 0 free bytes, as before. All recovered.
