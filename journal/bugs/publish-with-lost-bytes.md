# A streamed upload got its name although bytes were lost

Found by a model that did not write the code.

**Symptom.** A server was wiped and failed during the `cp` of a sparse file to a new name. `cp` exited with 0, and the file was lost.

**Cause.** Nothing checked the chunks of an unnamed file before it was linked.

**Fix.** `OpenFile::publish()` assesses every chunk with the present map. It fails for lost bytes, and waits up to 60 s for unavailable ones.

**Tests.** `InterruptedUpload.FileWithLostBytesIsNotPublished` and `FileIsPublishedOnlyOnceItsServerIsBack`.

**Cost.** One request for each 1,024 chunks, and one to the root group for a file of several chunks. Not measured. Such an upload fails, and is not repeated.
That includes `cp -` beside a server that is only down for those 60 s and has an intact disk, although a pipe cannot be read again.
