# The change log: retention, surplus copies, clocks and splits

**Pages with one copy.** The shard kept only 64 MiB of them, so a longer outage of all but one failure domain could lose pages. The limit is deleted.

**Surplus copies.** A repair cannot list a target that is down, so it adds copies that the returning target makes surplus. Postponing the repair would leave
real gaps open while any of hundreds of servers is down. So the repair now deletes the copies beyond the three lowest target ids in distinct domains. The last page keeps all of its copies.

**Expiry after a jump of the wall clock.** No fault found: only the leaders' running time counts.

**Replay with splits.** `SplitReplay` mixes splits, conversions, drains, backups and restores of any backup, with and without jumps of up to 2,000 hours.
None of 150 runs lost or changed a byte.

One of them (seed 223) failed with "map epoch 3883106581542 is required, but the root group is at 1941553489941". The restore of a backup that itself followed a restore gives
higher epochs than a later restore of an older backup. The root group skips them once a server asks for the map, but the restore could finish before any had. A server now
asks when it reports its revocations. If all servers were restarted, none knows those epochs, and a client from before the restore must be restarted, as the manual requires.
