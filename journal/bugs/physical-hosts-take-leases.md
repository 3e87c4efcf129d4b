# Physical hosts took leases by default

Found by a model-run check, by reading the code.

**Symptom.** On x86-64 without a hypervisor, a mount without options used `leases,notimeouts`. Its reads depended on clocks, although the limits page said that the default does not.

**Cause.** The mount chose its default by the CPUID flag of hypervisors. The tests run on virtual machines, so they almost never had that mode.

**Fix.** The default is `noleases` on every host. The detection is deleted.

**Cost.** Repeated lookups, `stat` and `read` on such a host ask a metadata node again, unless it is mounted with `-o leases`. Not measured here.

**Test.** `test_default_client_answers_no_read_without_the_metadata_service` no longer skips such a host. None was available, so it was not seen to fail.
