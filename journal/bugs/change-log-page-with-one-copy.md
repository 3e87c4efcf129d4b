# A change log page with one copy was lost while the other servers started

Found by seed 2458 of the cluster simulation, near commit e5e95c1. On later commits that seed takes another course.

- **Symptom.** After a restore of an idle cluster, `backup diff` failed with "batches 13 to 13 of the change log of shard 2 have expired or are on no target that is up".
  The answer was true.
- **Cause.** All hosts lost power, and one storage server started before the others. It took the only copy of three pages, as a debugger's trace of
  their target ids showed. The shard tried once to add copies, then dropped the bytes and left the rest to a repair, which reads a stored copy and retries after about a second.
  That server's disk was replaced by an older image 0.3 s later. All other servers had started by then.
- **Fix.** The shard keeps the bytes of up to 16 incomplete pages, and retries their missing copies for 10 s, with a delay that starts at 100 ms.
- **Test.** `RepeatedRestore.PageSurvivesTheLossOfItsOnlyCopyWhileOtherServersRestart`, which fails without the fix.
- **Cost.** Those pages stay in memory longer, and targets that refuse them get more puts.
- **Second fix.** Those retries ended with the leader's term, or once the other targets were marked down. A page with one copy now also stays in the shard's keys, from the
  log entry that erases its batches. Each repair stores it from there, and erases it once two targets have it.
  Test: `RepeatedRestore.PageSurvivesTheLossOfItsOnlyCopyAfterAnOutageAndAFailover`, which fails without it.
- **Cost.** Up to 64 MiB of metadata for each shard while only one failure domain takes pages. Later pages have one copy, so that the metadata disks do not fill
  (`known_issue_page_beyond_retention_limit`, which lowers the limit).
  A repaired page can have more than three copies.
- **Rejected.** Requiring two copies on targets. A shard with a sealed log would then refuse all changes while only one failure domain is writable.
