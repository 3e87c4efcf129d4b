# A rollback in Python discarded the files of other threads

As in fsspec, a thread without a transaction joined the one that was open on its file system. Its `pipe` returned, and
another thread's exception then discarded the file. No rule can tell a worker from an unrelated thread, so joining is now
explicit. Raising an error for every such write was rejected: it would fail unrelated threads whenever any transaction is open.
The cost is that the writes of a worker that does not join appear at once, which the changelog states.
