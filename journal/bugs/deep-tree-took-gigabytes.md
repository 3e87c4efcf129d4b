# A deep tree took gigabytes on a metadata node

Found by a model-run check of 0.5.0.

**Symptoms.** `rm -r` of 500 directories below a chain of 1,000 with long names raised a node's memory by 300 MB. A user's `lost list` took 800 MB for one file below a chain of 2,500, and failed for 300 files because its reply was too large.

**Cause.** Each of up to 2,048 concurrent steps kept copies of its whole path, and so did each event that waited for the command. The list kept the whole path of each ancestor.

**Fix.** Steps with a path over 4 KiB share a budget of 2 MiB on their coordinator. An event gets its path only once the buffer has room, and a `Caller` no longer copies the request's path.
The list keeps a name and a parent for each ancestor. A page has 4 MiB for paths over 4,096 bytes, which no command accepts anyway. Further ones begin with `...`.

**Cost.** Steps that deep have less concurrency.

**Tests.** `test_deep_trees.py`.
