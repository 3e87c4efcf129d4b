# H5: Raft entries had no checksum on the wire

Found by a model that did not write the code.

- **Symptom.** Without TLS, one flipped bit renamed a saved file, or aborted a node at every start.
- **Cause.** The frame's checksum omitted all attachments. Only blobs and snapshots had their own; log entries and relayed messages had none.
- **Fix.** The frame covers attachments unless the message's type declares its own checksum, so a new message is safe by default. Only blob puts and reads declare one.
- **Test.** `FrameChecksum.DetectsEachFlippedBitOfARaftEntry`.
- **Cost.** Wire format 4, and one CRC32C of each entry at both ends. Not measured separately.
