# `open` with `O_CREAT` gave EINVAL beside `mkfifo`

Found by a model-run check.

**Cause.** The create found a FIFO that another client had made after the kernel's lookup. The mount made the kernel repeat the call only for a symbolic link.

**Fix.** It does so for a special file too. The retry reserves an absent name, so it cannot lose the race again. Only the call that loses pays for the retry.

**Test.** `test_create_beside_mkfifo_opens_the_name`.
