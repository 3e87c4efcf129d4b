# T3: three checks of the cluster simulation were too lenient

Found by a model that did not write the code.

| Check | It allowed | It now requires |
| --- | --- | --- |
| `backup diff` after a restore | Any error | Success if the cluster was healthy and idle for 5 s. Otherwise no error but that of an incomplete log |
| No stale mirror with immediate sync | Anything, once any file had the mark of a failed save | The same exception only for a file whose writer dropped its handle before a sync or close returned |
| No loss without damage | Any file that the product reported as a failed save | The workload must have dropped such a handle of that file |

`WriteTracker` records those files in the workloads, independently of the client.

The first version of the `backup diff` check failed 1 of 1,300 seeds. Background rebalancing had a backlog of layout changes at the crash, so the error was right.
A cluster now counts as idle only if no blob has moved for 5 s.
