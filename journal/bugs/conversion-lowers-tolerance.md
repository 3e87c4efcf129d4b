# A conversion passed through a lower fault tolerance than either layout has

Found by a model that did not write the code.

**Symptom.** On six servers, `mirror convert` from `--ec 4+2` (tolerance 2) to `-N 2 --ec 2+1` (tolerance 3) left files at tolerance 1 until background resync had run.
Two server losses then lost files.

**Cause.** The old mirror used every domain, so all domains ranked equally for the new units, and the two new mirrors overlapped. No domain was free to separate them until the old mirror was gone.

**Fix.** New units that must share a domain share that of the oldest mirrors, which a conversion removes. The matching tries those domains alone before it adds others.
A conversion to several mirrors with parity also ends with a resync.

**Tests.** `Conversion.KeepsTheNewMirrorsApart*`. Without the fix, 23 and 89 of 100 files were weakened. On real processes, 44 combinations of two layouts and 6, 8 or 11 servers,
with 12 files each, never fell below the lower of the first and the last tolerance. The rule is a preference, and is not proved to find a placement without overlap for every pair.

**Cost.** One more request for each such file.
