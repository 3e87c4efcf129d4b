# A restore dropped the flag of replaced contents

**Problem.** A replacement ends the flag of a failed save, but the flagged contents stay as the retained snapshot. `lost restore` brought them back without the
flag. A test confirmed that lead.

**Fix.** The replacement moves the flag to the snapshots of those contents, as does a flag that arrives after it. A restore raises the file's flag to the snapshot's.
Copying the flag when the snapshot is taken was rejected: a later flag or dismissal would have to update it.
