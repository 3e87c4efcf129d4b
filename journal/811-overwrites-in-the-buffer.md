# 811. Overwrites in the write buffer

A mounted small file wrote 10.5 keys, of which two are new. The store's buffer kept each earlier value, so it became a table after 45,000 files.
The buffer now has a hash table, and replaces a value of up to 16 KiB in place. A leader's point reads use that table too, and no longer sort the buffer.
