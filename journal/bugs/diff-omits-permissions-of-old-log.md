# The diff omitted permissions that an old log lacks

**Problem.** A record of 0.4.0 has no mode. The diff printed `permissions` for it only if nothing else explained the record, so a chmod beside a rename or write
was hidden. 0.4.0 logged no change of the root directory at all.

**Fix.** Each such record gives the line. The root gets it for every backup of an earlier release, which a new field of the header identifies.

Logging the root once at the upgrade was rejected: metadata that is lost before the upgrade has no such record. The cost is lines for unchanged modes, until the next backup.
