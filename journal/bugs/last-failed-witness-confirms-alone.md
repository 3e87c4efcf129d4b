# The server that failed last can confirm an old disk alone

- **Found by** a model that read [the change](failed-witnesses-outvote-the-others.md). It is within the exception that [promises.md](../../docs/promises.md#old-metadata-disks) states, and the code is unchanged.
- **Case.** Servers A, B and C fail in that order, so C alone is a majority. Two of five metadata disks are copied, and two other nodes stop. A and B return, and three nodes acknowledge a change.
  After a power cut, the two copies return, the third node is dead, and only C answers.
- **Result.** In a simulated run, the change is lost if C was down from before the copy until the cut. Both disks were then "copied after the last record of every witness that answers".
  If C ran in between, it refutes the copies. If the two other nodes ran until A and B returned, they need those two, and the groups wait.
- **Why it stays.** The four disks and C have the same bytes if A and B never returned, and no disk is old. Only a wait for A or B tells the cases apart, and those may have been dead for long.
  The list of 0.5.0 shrinks to C too. Requiring most of all nine would narrow the exception without closing it, and would bring that wait back.
- **Test.** `PowerCut.LastFailedServerRefutesOldCopiesIfItRanSince`. It shows the loss if it does not start storage-2 before the cut.
