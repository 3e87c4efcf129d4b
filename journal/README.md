# Design decisions

Each entry has a problem, the options that were tried, their numbers and the choice, as they were at the time.
A higher number is later. [bugs/](bugs) has the cause and the fix of each bug.

## Runtime and transport

- [001](001-runtime-and-serialization.md) Coroutines, cancellation, compiler and message encoding
- [005](005-overload.md) Busy servers that looked dead
- [020](020-real-runtime.md) The real runtime: reactor, disk threads and cancellation
- [021](021-rpc-liveness-and-backpressure.md) RPC: silence, backpressure and buffers
- [022](022-tls.md) TLS without certificates
- [103](103-late-and-duplicated-requests.md) Late and duplicated requests
- [111](111-relays.md) A metadata node that only its peers reach
- [112](112-connecting-under-starvation.md) Connecting on a starved host
- [190](190-format-version.md) A cluster-wide format version
- [191](191-cheap-tls.md) Cheap TLS
- [511](511-tls-records.md) TLS records without OpenSSL
- [192](192-bulk-work-threads.md) More than one core for an event loop
- [270](270-request-limits.md) No request may abort a server
- [362](362-inline-transfers.md) Disk transfers on the event loop (rejected)
- [363](363-huge-pages.md) Huge pages for code and heap
- [790](790-timeouts-and-progress.md) Timeouts count the time without progress
- [930](930-failed-allocations.md) Failed allocations

## Layouts, writes and saves

- [002](002-layers-and-derived-states.md) The shape of a chunk: layers, with parity inside
- [073](073-striped-first-writes.md) Striped first writes, or whole chunks that resync stripes
- [075](075-immediate-sync-by-size.md) Delayed or immediate sync, by file size
- [076](076-tiled-chunks.md) Parity for a shared file without a fold
- [080](080-client-write-back.md) The client's write-back buffer
- [221](221-data-cache.md) A data cache in the client
- [230](230-failed-saves.md) Failed saves, and saves without a sync
- [240](240-patches-with-redundancy.md) Patches with their own redundancy
- [241](241-candidate-snapshots.md) A restorable version for a file that is always being written
- [242](242-allocated-blocks.md) Counting allocated blocks
- [245](245-rejected-folds-and-abandoned-puts.md) A fold that was always rejected, and the blobs of abandoned puts
- [330](330-failed-saves-after-a-lost-lock.md) A failed save of a client that has lost its lock
- [360](360-receipts.md) Receipts: checking what a writer commits
- [361](361-write-set-and-parity-settings.md) Settings for write sets, and for who computes parity
- [405](405-failed-save-flag.md) A failed save sets a flag
- [425](425-commits-are-prefixes.md) Each commit is a prefix of the writes
- [426](426-shard-confirms-saves.md) The shard confirms saves
- [427](427-layout-holds.md) Mirror commands wait for an immediate writer
- [625](625-admission-check.md) One admission check

## Resync, repair and placement

- [031](031-root-probes-servers.md) Failure detection: the root group probes
- [070](070-resync-scheduling.md) Resync scheduling
- [071](071-resync-pacing.md) Writers first or resync first
- [072](072-blob-accounting.md) Blob accounting on the shard
- [074](074-resync-source.md) Where resync reads from
- [077](077-resync-memory.md) Memory during a burst
- [078](078-resuming-after-a-burst.md) How fast resync resumes after a burst
- [102](102-placement-dead-ends.md) Mirrors that block each other's placement
- [104](104-conversion-under-writes.md) Converting a file that is written continuously
- [113](113-slow-and-half-connected-targets.md) Slow and half-connected targets
- [115](115-failover-time.md) The wait that a fault causes at peak
- [150](150-scaling-and-sticky-placement.md) Scaling out: how a writer chooses its targets
- [165](165-bulk-split.md) A bulk split and the writers beside it
- [210](210-safe-answers.md) What "safe" may mean
- [211](211-work-in-proportion.md) A server's trouble costs only its own blobs
- [212](212-rebalancing.md) Rebalancing converges, and runs by itself
- [213](213-write-sets.md) Write sets
- [231](231-writer-resync.md) The writer as the resync worker
- [243](243-batched-resync-requests.md) One resync request for many small files
- [244](244-resync-beside-a-slow-server.md) Changes beside a slow, hung or paused server
- [250](250-space-reservations.md) Space for delayed redundancy, and waiting for space
- [301](301-repair-width.md) How evenly a repair reads
- [350](350-pause-and-reserved-space.md) A pause on a cluster that cannot promise space
- [351](351-slow-disks-at-peak.md) One slow disk at the peak of a burst
- [437](437-space-for-new-mirrors.md) Space for new mirrors
- [455](455-resync-by-user-keys.md) Resync by writers with a user key
- [456](456-maintenance.md) Maintenance of a rack
- [486](486-scan-for-failures.md) A failure has its own scan
- [530](530-placement-groups.md) Placement groups, and the parity of a large cluster
- [531](531-pools.md) Pools
- [532](532-domain-assignment.md) Keeping the fault tolerance on few failure domains
- [720](720-unfinished-conversions.md) Where a conversion keeps its state, and what counts as protected
- [785](785-waits.md) Waits under overload
- [807](807-fewer-requests-for-a-small-file.md) Fewer metadata requests for a small file

## Storage servers

- [050](050-append-path.md) The append path on a shared disk
- [051](051-recovery.md) Records, index and recovery
- [052](052-compaction.md) Compaction, reservations and the resync cache
- [053](053-huge-page-buffers.md) Direct-I/O buffers from huge pages, and the disk probe
- [054](054-disk-window.md) A window for the targets that share a disk
- [055](055-bursts-at-full-size.md) Bursts at full size with the disk window
- [251](251-failing-disks.md) Failing disks, and replacing one
- [252](252-server-data-path.md) The server's data path
- [253](253-segments-by-lifetime.md) Churn on a nearly full cluster
- [254](254-removing-the-disk-window.md) Removing the disk window and aligned flushes
- [435](435-disk-presence.md) When a disk is gone
- [660](660-rotating-disks.md) Rotating disks
- [675](675-rebalancing-in-an-outage.md) Rebalancing while servers are down, the order of repairs, and their speed
- [676](676-repair-order-on-rotating-disks.md) What ordered reads could gain for a repair on rotating disks
- [760](760-locked-directories.md) A locked directory is reached by its descriptor

## Metadata replication and backups

- [003](003-metadata-architecture.md) What the Raft log carries, and how blobs are tracked
- [040](040-restart-rule.md) The restart rule for old disks
- [041](041-log-and-batching.md) One log for a thread, and how entries are batched
- [042](042-metadata-store.md) A write buffer in front of RocksDB
- [043](043-metadata-backup.md) Metadata backup and restore
- [044](044-large-metadata-stores.md) Creates and lookups with 50 million files stored
- [630](630-stalls-during-a-failure.md) Stalls of jobs during a failure
- [114](114-change-log.md) Naming the files that a restore takes back
- [200](200-damaged-metadata.md) Damaged metadata
- [201](201-sick-metadata-nodes.md) Slow, full and half-connected metadata nodes
- [220](220-rolling-layouts-forward.md) Unchanged files survive maintenance after a backup
- [310](310-complete-change-log.md) When `backup diff` may call its list complete
- [320](320-outages-under-the-restart-rule.md) Outages under the restart rule
- [321](321-the-cost-of-a-raft-round.md) The cost of a Raft round
- [400](400-links-after-an-override.md) An overridden shard does not trust its links
- [430](430-permissions-in-the-change-log.md) Permissions in the change log
- [432](432-votes-of-restored-replicas.md) Votes of restored replicas
- [433](433-memory-of-backup-diff.md) Memory of `backup diff`
- [445](445-witnesses.md) Service after a power cut that leaves one metadata node dead
- [560](560-histories.md) Disks of another restore or override, with wrong clocks
- [561](561-rolling-upgrades.md) Rolling upgrades
- [700](700-failed-checks-on-a-leader.md) A failed check on a shard's leader
- [750](750-old-sole-voter.md) Telling an old sole voter from a current one
- [771](771-permissions-after-a-restore.md) Permissions after a restore
- [811](811-overwrites-in-the-buffer.md) Overwrites in the write buffer
- [815](815-quarantined-files.md) Failed checks outside requests
- [816](816-progress-on-the-targets.md) The targets expose a sole voter's old disk
- [845](845-sufficient-answers.md) Which targets can vouch for a sole voter's disk
- [846](846-absence-records.md) A voter without a replica
- [850](850-removal-of-damaged-inodes.md) The removal of a damaged inode
- [905](905-index-to-all-targets.md) A sole voter sends its index to all targets

## Namespace, sessions, leases and locks

- [060](060-sessions-and-stored-results.md) Sessions, stored results and open files
- [061](061-cross-shard-transactions.md) Transactions across shards
- [062](062-directory-partitioning.md) Partitioning large directories
- [161](161-lock-fencing.md) A client that lost its lock could still write
- [171](171-leases.md) Validating each read, or read and directory leases
- [271](271-open-references.md) An open must outlast its slow reply
- [272](272-lease-waits.md) Lease waits without a fault
- [273](273-content-leases.md) One coherence protocol
- [311](311-quotas.md) Quotas on directory trees
- [331](331-name-reservations.md) ESTALE in create races
- [333](333-exclusive-directory-leases.md) Exclusive directory leases
- [410](410-range-leases-last-as-long-as-the-session.md) Range leases last as long as their session
- [415](415-fence-the-mount.md) Fence the mount, not its processes
- [440](440-directory-times.md) The times of a partitioned directory
- [450](450-stored-opens-say-whether-they-write.md) Stored opens say whether they write
- [451](451-page-leases-end-with-a-recall.md) The lease on a file's pages ends with its recall
- [470](470-validated-paths.md) The last shard validates a path
- [480](480-compound-open.md) One request opens a file and leases it
- [485](485-lock-queue.md) Offer a lock to one waiter
- [540](540-tree-jobs.md) `rm -r` as a job on the servers
- [541](541-tree-totals.md) `ridge du`, and the memory of commands
- [542](542-wait-for-a-directory.md) Waiting for a directory by its unprotected files
- [520](520-recall-rounds.md) Concurrent saves share their recalls
- [521](521-delegated-content-leases.md) One renewal for all shards
- [522](522-concurrent-directory-moves.md) Directory moves without a serial lock
- [523](523-default-shard-count.md) The default shard count
- [635](635-owner-watches.md) Owner watches
- [636](636-cost-of-many-mounts.md) The cost of many mounts
- [580](580-fair-queues.md) Fair queues, and scans that yield
- [581](581-rate-limits.md) `ridge limit`
- [665](665-readers-beside-a-burst.md) Readers beside a burst
- [666](666-cheaper-removal.md) A cheaper removal
- [590](590-trash.md) Trash
- [610](610-lifecycle-rules.md) Lifecycle rules
- [730](730-no-deferred-creates.md) Deferred creates are removed
- [772](772-trash-clocks.md) The clocks of the trash
- [791](791-trash-purge-rounds.md) A round of trash purges waits only for its own deletions
- [795](795-speed-of-a-removal.md) The speed of a removal, alone and beside a burst
- [801](801-shares-of-shared-state.md) A share of the space, the trash and the audit log for each user
- [855](855-quota-errors-in-write.md) Quota errors come from `write`
- [896](896-growth-under-quotas.md) Growth under quotas
- [925](925-trash-budget.md) A budget for the trash, from the leader's own disk
- [926](926-correcting-usage-counters.md) `fsck` corrects the usage counters
- [920](920-recalled-fence-confirmations.md) Recall the confirmations of a fence

## The mount

- [023](023-mount.md) The mount: no kernel caches, and what signals may interrupt
- [160](160-kernel-copies.md) sendfile, splice and copy_file_range returned old bytes
- [162](162-mount-checks.md) Checks of the mount by someone who did not write it
- [163](163-file-watches.md) Keeping the kernel's size and pages of an open file current
- [170](170-mount-latency.md) Where the time of a small file goes in a mount
- [172](172-mount-small-files.md) Small files through a mount
- [222](222-small-calls.md) Programs that make many small calls
- [260](260-directory-nodes.md) Directories that another client moved, and the flags of FUSE_INIT
- [261](261-parallel-creates.md) Creates in one directory, without the kernel's directory lock
- [262](262-fewer-durable-steps.md) Fewer durable steps in series for a file
- [263](263-mount-on-several-cores.md) One mount on several cores, and FUSE over io_uring
- [274](274-page-cache.md) sendfile and splice through the page cache
- [275](275-tree-walks.md) Tree walks and a client's own changes
- [276](276-linux-6-1.md) The mount on Linux 6.1
- [332](332-batched-steps.md) Small files through a mount: batched steps
- [510](510-batching-on-busy-hosts.md) Batching on busy hosts
- [640](640-cpu-of-a-mounted-burst.md) The CPU time of a mounted burst
- [641](641-checkpoint-runs.md) Checkpoint runs of 5564f37d and 6290acdb
- [695](695-checkpoint-runs.md) Checkpoint runs of 13467f42 and 8d5bd20
- [670](670-two-thousand-mounts-on-one-host.md) 2,000 mounts on one host
- [341](341-fuse-round-trips.md) The cost of a FUSE round trip
- [342](342-prefetching-files.md) Prefetching across files, and reading one's own appends
- [343](343-linux-6-1-in-full.md) All mount tests on Linux 6.1
- [370](370-dirty-mappings.md) Truncation and SEEK_DATA with dirty mapped pages
- [416](416-changed-bytes-of-pages.md) Write back only the changed bytes of a mapped page
- [420](420-refused-callers.md) A mount refuses what it cannot serve correctly
- [421](421-limits-of-fuse.md) Which limits no mount can close
- [422](422-write-flags.md) Writes whose flags are unknown
- [460](460-vfs-library.md) The mount's logic became a library
- [626](626-cached-inode.md) One record of the kernel's state of a file
- [471](471-path-walks-in-the-mount.md) The mount follows the kernel's path walk
- [500](500-leases-in-the-kernel.md) Leases in the kernel
- [680](680-where-the-cpu-time-goes.md) Where the CPU time of a small file goes
- [681](681-lone-calls-on-busy-hosts.md) Lone calls on busy hosts
- [682](682-batched-replies.md) Batched replies to the kernel
- [655](655-no-extra-requests-with-leases.md) No extra requests with leases
- [656](656-comparison-with-cephfs.md) Comparison with CephFS
- [490](490-displaced-permissions.md) The kernel gets new permissions before it checks them
- [491](491-one-request-for-a-call.md) One request for a call
- [710](710-abandoned-requests.md) The handlers of killed callers
- [731](731-names-decided-in-the-mount.md) The mount depends less on the kernel's retry
- [800](800-fences-for-each-user.md) Fence a lock's users, not its mount
- [805](805-walk-steps-without-handlers.md) Steps of a path walk without a handler
- [806](806-no-polling-between-slow-calls.md) No polling for callers that mostly wait
- [830](830-descendants-of-a-lock-user.md) A lock covers the descendants of its user
- [865](865-moves-that-no-request-confirms.md) Moves of a directory's node that no request confirms
- [900](900-stores-beside-a-truncation.md) Mapped stores beside a truncation

## Security

- [120](120-blob-capabilities.md) Blob capabilities
- [121](121-revocation-and-rotation.md) Revoking keys and rotating the cluster secret
- [122](122-audit-log.md) Audit log
- [123](123-review-of-handlers.md) Review of the RPC handlers
- [431](431-recovery-needs-the-secret.md) Recovery needs the cluster secret
- [436](436-earlier-contents.md) Who may read earlier contents
- [550](550-masked-reads.md) Masked reads, and a `chmod` beside unsynced writes
- [551](551-acls.md) POSIX ACLs
- [552](552-owner-quotas.md) Quotas of users and groups, and of stored bytes
- [701](701-permissions-of-restored-contents.md) The permissions of contents that return
- [770](770-command-view.md) A command without a key gets no more than its own mounts

## Commands, libraries and packages

- [081](081-client-interfaces.md) The C and Python interfaces, and their first figures
- [090](090-local-clusters.md) Local clusters: addresses and process identity
- [091](091-commands-on-files.md) One implementation for commands on files
- [130](130-metrics-and-status-page.md) Metrics and the status page
- [140](140-package-and-manual.md) The package, the manual and the stored-format archive
- [141](141-deployment-under-systemd.md) The deployment page under systemd
- [164](164-interface-gaps.md) The gaps between the interfaces
- [195](195-python-wheel.md) One wheel for every Python
- [312](312-load-and-keyless-queries.md) `ridge top`, and commands without a key
- [570](570-portable-build.md) Link the Debian objects again for glibc 2.28

## Benchmarks and CPU

- [004](004-baseline.md) The baseline, and the first speed work
- [006](006-cpu-for-a-small-file.md) CPU for a small file
- [180](180-acceptance-at-full-size.md) Acceptance runs at full size
- [193](193-benchmark-with-tls-and-mounts.md) The benchmark as a site runs it
- [194](194-three-set-ups.md) What capped disks showed that memory did not
- [202](202-metadata-cpu.md) Metadata CPU for a create, and one durable step
- [232](232-cpu-after-writer-resync.md) Where the CPU goes after writer resync
- [302](302-final-runs.md) Analysts on many servers, holes on a disk, and failing seeds
- [322](322-creates-deletions-and-splits.md) Creates, deletions and splits a second
- [323](323-fifty-million-files.md) Fifty million files with contents
- [352](352-twenty-bursts.md) Twenty bursts on a full cluster with faults
- [364](364-small-file-cpu.md) The CPU time of a burst, and one fast server
- [600](600-checkpoint-runs.md) Checkpoint runs of bd50131b and 8d5bd20
- [601](601-earlier-figures.md) Figures of 0.3.0 and 0.4.0
- [602](602-forty-million-files.md) 40 million files, on one machine and on separate ones
- [690](690-where-the-time-goes.md) Where the time of the main job goes
- [620](620-commands-without-a-key.md) Commands without a key
- [810](810-counts-of-a-small-file.md) What a small file costs the metadata nodes (H0, H3, H11)
- [820](820-where-the-time-goes.md) Where the time goes after the speed work
- [821](821-checkpoint-runs.md) Checkpoint runs of 5d4209b6 and 7ffb4314
- [870](870-open-overload-issues.md) Four issues of overload that stay open
- [895](895-cost-of-the-fixes.md) The cost of the bug fixes: checkpoint runs of dd35b1a8 and 7ffb4314
- [940](940-release-runs.md) Release runs: checkpoint bursts of 095910cc and 7ffb4314

## Simulation and independent checks

- [030](030-simulator.md) The simulator
- [032](032-whole-cluster-simulation.md) The whole-cluster run and what it found
- [100](100-randomized-cluster-simulation.md) A simulation in which each seed draws its own mix
- [101](101-simulation-findings.md) What the randomized simulation found
- [105](105-simulation-coverage.md) Gaps in the simulation
- [110](110-black-box-test.md) The black-box fault test
- [119](119-independent-check.md) An independent check of the promises
- [142](142-tests-on-two-cores.md) The tests on two cores, and tests that pass by their seed
- [290](290-independent-check.md) Independent, model-run check
- [340](340-regression-tests-on-the-release.md) Each known fault's test, run on 22a004f
- [371](371-audit-and-sanitizers.md) Audit: sanitizers, alerts and fork()
- [380](380-independent-check.md) Independent, model-run check with power loss
- [461](461-kernel-model.md) Mounts in the simulation
- [740](740-time-of-ci.md) The time of CI
- [945](945-checks-of-the-release.md) Checks of release 0.6.0
