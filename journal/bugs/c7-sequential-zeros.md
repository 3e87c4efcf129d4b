# A sequential writer exposed zeros

Found by a model that did not write the code. After a saved header, readers saw 8 MiB of zeros, which stayed if the
mount died.

**Cause.** The rest of the first chunk never filled its buffer, so later chunks were committed first.

**Fix.** Sealing a buffer first seals the lower ones at or past the committed size that stopped growing before its first
write. Concurrent streams keep their whole chunks.

**Test.** `SaveOrder.SequentialWriterExposesNoHole`.

**Cost.** Not measured.
