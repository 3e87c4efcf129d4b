# Comparison with CephFS

No run on an idle host finished, so goal H4 is still unmeasured there.

- **IO500.** [The table](../docs/peers.md#io500-phases) is from an overloaded host. Without leases, one request took about 4.5 ms in those runs, with and without the changes of
  [655](655-no-extra-requests-with-leases.md): 1,638 and 1,698 random reads a second, side by side. The earlier build reached 25,799 half an hour before, at a similar load average. The cause is not known.
- **Everyday jobs on an idle host.** All runs of `scripts/compare-jobs` at `--scale 0.25` exceeded their timeouts: 60 s for RidgeFS, and 190 s for CephFS. Which job was running is not known.
- **The same at a load of 100,** at `--scale 0.06`, one run each. CephFS was still in a Zarr job after 5 minutes, and was stopped.

| Seconds | `ncks` | `ncrcat` | CDO | Zarr write; read | Imports | `tar` | `rsync` | `git clone` | `ls -lR` | `du` | `rm` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `noleases` | 6.5 | 51 | 5.5 | 11; 6.7 | 20 | 13 | 32 | 15 | 11 | 3.2 | 6.8 |
| `leases` | 0.18 | 1.7 | 1.0 | 9.7; 0.87 | 8.5 | 14 | 17 | 8.9 | 0.17 | 0.03 | 2.9 |

**A checkpoint on the idle host,** with 50 mounts, 62,500 files and `noleases`, was protected after 5.5, 6.3 and 5.4 times its limit. The runs with leases were cut off by the timeout of the whole command.

**Not built.** `tar` and `rsync` wait for three durable changes of attributes for each file. Without leases, each small read is one round trip.
