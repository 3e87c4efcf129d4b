# After a temporary read outage of a disk, its intact files stayed lost

Found by a model that did not write the code, in the fix that closes a disk whose reads fail.

- **Symptom.** The disk worked again and its target was up, but 80 of 200 files were lost until the server restarted.
- **Cause.** The outage ended during an opening. Recovery omits the blobs that it cannot read, and nothing read their segments again.
- **Fix.** Recovery records the first and the last unreadable block of each segment. The server opens the target again once one of them is readable.
- **Test.** `UnreadableCopy.BlobsReturnAfterReadErrorsDuringTheOpening`.
- **Cost.** The target is down during that opening. The interval between the checks doubles with each opening, from 4 s to an hour.
