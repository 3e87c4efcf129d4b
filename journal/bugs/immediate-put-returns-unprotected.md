# A put with immediate sync returned unprotected

**Found by:** a model that did not write the code.

**Symptom:** with two mirrors and a server killed 6 s before the commit, `cp` exited with 0 at a fault tolerance of 0. So did `cp -`, and
`fsync` after background saves.

**Cause:** a put stores again only the chunks that are unreadable, because storing all of that server's chunks again [gave ENOSPC](put-repeats-redundant-chunks.md).
The other writers no longer have the bytes.

**Fix:** if a target of the call's writes is not up, the client asks the shard to replace its blobs in the written chunks that have no redundancy left, and waits.
That takes only the space of those blobs. A streamed upload does so before it gets its name. A server that is not yet marked as down is like one that is lost just after the call.

**Tests:** `InterruptedUpload.Immediate*`.

**Cost:** the call waits for those copies. While any target is down, an immediate put sends one more request. Without a failure domain or space for the copies, the call
now fails, after up to 60 s, although a put or `fsync` has saved its data.

**Later:** the call still returned in the 6 s before a paused server was marked as down. [The shard now asks the targets](../426-shard-confirms-saves.md).
