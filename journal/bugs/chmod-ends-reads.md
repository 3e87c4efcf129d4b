# A chmod ended a user key's reads of an open file

Found by a model that did not write the code.

**Symptom.** After the owner removed read permission, `read` of an open descriptor gave EACCES, and a mapping SIGBUS.

**Cause.** The shard checked the mode for each read of the layout. Only an open for writing had a capability that replaced this check.

**Fix.** An open with read access gets one too, and a request carries both. A new open still checks the mode.

**Test.** `test_user_key_reads_an_open_file_after_it_loses_permission`.

**Cost.** A modified client can keep the capability after its close, as it could keep the descriptor. One more AES block for each request of a user key.
