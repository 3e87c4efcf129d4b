# A cluster-wide format version (W18)

## Problem

The decoder skipped unknown fields, and a shard rewrites whole records. In a rolling upgrade, an old leader would erase the fields that a new one had stored.
`Codec.ToleratesAppendedFields` even required the skipping.

## Options

| Option | Outcome |
| --- | --- |
| Keep unknown fields in each struct and write them back, as Protocol Buffers does | Rejected. It costs a string in every struct. Worse, an old leader would keep a field that its own change has made false. |
| Only a version in the cluster map | Not enough. A downgraded metadata node can lead a group before it has fetched the map. |
| Only a strict decoder | Not enough. An old node would abort on the first new record, in the middle of its work. |
| **Both, and a version in each data directory** | Chosen. The directory and the map give a clear refusal at the start, and the decoder covers the time before the map arrives. |

The root group raises the version by itself. An operator's command to finalize would allow a rollback before it, but is one more step to forget.

Version 2 writes its new fields at once, without waiting for the cluster's version. That is safe because the wire version changed too, so
no program of version 1 can receive them. Gating each field would have been code only for old programs. The cost is a full restart.

## Checks

`tests/unit/node/format_version_test.cc` upgrades a simulated cluster node by node. The stored-format archive had been written by a
commit before the release; it is now the one that 22a004f wrote.
