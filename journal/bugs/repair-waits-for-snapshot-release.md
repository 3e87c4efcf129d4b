# A drain never finished beside writers after `O_TRUNC`

Found by a model-run check, on real processes.

- **Symptom.** `server remove` timed out on one file of 1 MiB, and finished once its writers stopped.
- **Cause.** A plan that writes copies omits the blobs of snapshots, because resync usually releases them. The contents from before `O_TRUNC` stay until the close, and the writers made each plan write copies.
- **Fix.** If a chunk with snapshots still needs repair after its resync, the same task runs a plan that only repairs.
- **Rejected by reading.** One plan for both: its placement leaves out the snapshots, so a moved blob could join its other mirror. Repair first: a blob that cannot move would keep new bytes at one copy.
- **Cost.** A busy file may have blobs moved that are released soon afterwards. Not measured.
- **Test.** `scripts/simulate --protection`, and the planted bug `repair-waits-for-snapshot-release`.
