# A chmod overtook an unsaved overwrite

**Problem.** A tester overwrote a private file through a mapping, or on another mount, and made it readable before the save. The private generation was then the
disclosed one, so `mirror split` and `lost restore` gave it the new mode.

**Fix.** The mount writes its mapped pages back before a change of mode or group, and the shard recalls the range leases of other mounts.

Counting the generation at the chmod as private was rejected: each later restore or split of those contents would needlessly lose its readers, and the new readers
would still see the old bytes until the save. Stores on another mount, and another library's buffers, have no lease, so they still need a sync. No time was measured.
