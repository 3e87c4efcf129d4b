# `symlink` of a 32-bit program gave ENOENT

Found by a model-run check.

**Cause.** /proc/TID/syscall does not name the call's ABI. The mount took i386's `symlink` for x86-64's `mkdir`, and answered the lookup of the link's target as that of a new name.

**Fix.** A call is unknown if both the stack pointer and the program counter are below 4 GiB. The lists of 32-bit numbers are deleted.

**Cost.** Such a program takes the paths for [callers that cannot be inspected](../../docs/mount.md#access-to-the-caller).

**Remaining.** By the code, a 64-bit program that uses `int 0x80` is still misread.

**Test.** `test_32_bit_program_makes_a_symbolic_link`.
