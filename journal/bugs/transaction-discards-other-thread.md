# One thread's failed transaction discarded another's committed files

A lead from a model that did not write the code.

**Symptom.** Two threads shared a Python file system. One left its `with fs.transaction:` normally, the other then raised an exception in its own, and the files of both were gone.
A commit could also end the transaction in the middle of another thread's `pipe`.

**Cause.** A process had one transaction, so the second thread's counted as nested.

**Fix.** Each thread that starts a transaction has its own. A commit waits for the calls that are adding files to it. A failed `write_text` discards only its own file.

**Kept.** A thread without a transaction joins that of another thread, so a rollback discards its writes too. That is fsspec's rule, and a thread pool inside a transaction depends on it.
An unrelated thread makes the same calls as such a worker, so no rule suits both. With several transactions to choose from, the write raises `RuntimeError` before it changes anything.

**Tests.** `test_transactions_of_two_threads_are_independent`, `test_worker_joins_only_an_unambiguous_transaction` and `test_commit_waits_for_a_call_of_another_thread`. All failed before.

**Regressions.** A model that did not write the code found two gaps in that fix. No release had the first.

- `with fs.start_transaction():` never committed, nor did later writes, because the block counted as nested. A block now takes over a started transaction that has no file yet (`test_started_transaction_ends_with_its_block`).
- A second end, such as a rollback after a failed commit, ended another thread's transaction. A thread now remembers that it has ended its own (`test_repeated_end_spares_the_transaction_of_another_thread`).
  Ending only the caller's transaction would lose the files of programs that start and end one on two threads of a pool.

Both tests failed before. As in fsspec, a transaction does not commit a file that was opened with `autocommit=False` before its start.
