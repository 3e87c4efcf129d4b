# An immediate save failed beside one hung disk or unreachable server

Found by a model that did not write the code.

**Symptom.** With `-N 2 --ec 4+2 --sync immediate` on seven servers, 4 of 276 saves gave EIO after 60 s, although six servers worked.

**Cause.** The second stripe prefers the unused domain, which was the faulty one. Its unit could not fail over, because the only other domain had the same bytes of the first mirror.
The writer retried that stripe alone until its deadline.

**Fix.** If enough domains are healthy, a blocked stripe fails at once, and the writer places all stripes again, on healthy targets.

**Test.** `ImmediateSync.TwoStripesAvoidAnUnreachableOrHungServer`. On real processes, 0 of 673 saves failed.

**Cost.** Such a chunk is sent twice.

## Saves waited 30 s if all disks of one server hung

**Cause.** Overdue puts on more than two targets counted as a busy cluster, and a stripe could spend its three moves on that server's disks.

**Fix.** The limit counts servers. From its second move on, a stripe makes all targets of the slow server the last choice for 5 s. With only the first change, 3 of 1,866 saves still waited.

**Test.** `ImmediateSync.PutsLeaveAServerWhoseDisksAllHangBeforeTheirTimeout` covers the first change. On real processes, none of 7,775 saves took over 3 s.

**Cost.** Not measured.
