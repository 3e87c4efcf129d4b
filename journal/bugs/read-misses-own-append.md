# A read missed its descriptor's append

Found by a model that did not write the code. Processes on one mount appended to a log and read it back.

**Cause.** While the read waited for an earlier commit, another handle added to the open buffer, which then no longer
counted as the reader's own.

**Fix.** A read that must wait seals the buffer first.

**Test.** `SaveOrder.HandleReadsItsAppendBesideOtherHandles`.

**Cost.** Not measured.
