# `convert --pool` left one copy after a leader of 0.5.0 had deleted mirrors

Found by a model-run check, on real processes.

- **Symptom.** A conversion was killed under an upgraded leader. Under a leader of 0.5.0, the owner kept one old and one new mirror. After the upgrade, `convert --pool` left one mirror.
- **Cause.** The [marker of an unfinished conversion](../720-unfinished-conversions.md) was a constant, which 0.5.0 kept through its edits.
- **Fix.** The marker is a checksum of the mirror ids, their `nosync` flags and `next_mirror_id`.
- **Cost.** A conversion that is killed after a leader of 0.5.0 made one of its removals keeps the remaining old and the new mirrors, if it is repeated without `-N`.
- **Test.** `Editor.MirrorChangeByAnOlderReleaseEndsAConversion`.
