# Parallel renames broke the flock of a directory

Found by a model that did not write the code.

**Symptom.** With `-o parallel_renames`, two processes on one host held an exclusive `flock` on one directory.

**Cause.** The kernel keeps those locks in its inode, which the mount replaced while the directory was busy.

**Fix.** An open node is not replaced. An open that reaches a node which was just replaced gets ESTALE, and the kernel repeats it on the
replacement, which then stays. A process that is inside a replaced node, and opens `.`, still gets that node.

The first version pinned the replacement node, and the test failed now and then: the kernel forgets that node at once and looks up a third.
The second missed that the parent can be replaced too.

**Test.** `test_parallel_renames_keep_the_flock_of_a_directory`.

**Cost.** Renames in an open directory run in series, and keep doing so once an open has raced with a replacement. Not measured.
