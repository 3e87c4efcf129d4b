# A Python transaction replaced a file with an empty one

Found by a model that did not write the code.

**Symptom.** A text file that was still open at the end of a transaction was committed without its pending text. A `pipe`, `cp_file` or
`put_file` whose error the caller handled committed a partial file. A compressed file raised AttributeError at the commit.

**Cause.** fsspec's `open` gives the transaction one layer of the file, and nothing withdrew the file of a failed call.

**Fix.** The transaction closes all layers that `open` made, outermost first. A failed call discards its file. A wrapper that the caller adds is
unknown to the transaction, so the caller has to close it first.

**Test.** `test_transaction_commits_the_buffers_of_an_open_text_file`, `test_transaction_omits_the_file_of_a_failed_call`.

**Cost.** None known.
