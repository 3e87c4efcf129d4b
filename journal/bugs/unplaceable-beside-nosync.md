# A file with a `nosync` mirror stayed unplaceable

Found by the cluster simulation: seed 669 on bf94b79.

**Symptom.** A file with all of its redundancy was reported as unplaceable and not protected, for ever.

**Cause.** `find_colocated_blobs` plans a move when two mirrors share a domain and another domain is unused. It counted the domain of a `nosync`
copy as unused. The worker did not, and found no destination.

**Fix.** Both count the domains of all copies.

**Test.** `Placement.MirrorWithNosyncOccupiesItsDomain`.
