# A failed refresh made the kernel invalidate its hidden name

**Problem.** Seed 2589 of `scripts/simulate --mounts` reported EIO for a name `.ridge-refresh-*`. The kernel model checks that no failed revalidation
invalidates an entry, because that detaches the mounts on it. The seed no longer reproduces, and neither did 5,000 new ones.

**Cause.** A refresh can look its hidden name up again, and that lookup asks the shard. It was the only such lookup that was not marked as a revalidation, so an
outage gave EIO. No program uses the name, but the kernel then repeated the lookup, which can wait for a second request timeout.

**Fix.** The lookup is marked like any other. The check is unchanged.

**Measured.** With a temporary patch that failed a tenth of these lookups, 17 of 60 seeds reported this error without the fix, and none with it. The patch is not
kept as a fault, because a refresh that fails without an outage also leaves a stale owner, in 4 of those 60 seeds.
