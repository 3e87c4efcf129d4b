# A metadata node that only its peers reach

## Problem

A partition between the clients and one metadata node failed 192 requests in 75 s (journal/110). The node kept its quorum and
its leaderships.

## Options, compared by reasoning

| Option | Outcome |
| --- | --- |
| A client asks for a transfer of leadership | Rejected. Two clients that each miss another node move it back and forth, and a user key could disturb all others. |
| Followers forward requests for their shard | Rejected. Keep-alives, backups and health checks address a node, not a shard, so an idle client would still lose its locks. |
| The relay forwards the byte stream | Authentication stays end to end, but a relay holds a socket for each client and thread, and needs flow control of its own. |
| The relay forwards each request with the caller's identity | Chosen. Every server already has the cluster secret and can derive any key, so delegation adds no trust. |

A relay accepts only destinations that are metadata threads in its map, and no second relay. The destination charges a delegated
request to the memory limit of the caller's role, and answers `kBusy` at the limit, so relayed clients cannot displace Raft.

## Cost for a dead node

A client cannot tell a dead node from a half-connected one, so each failure starts a search. It is one search for a node, not for
each thread or shard, with at most three relays, at most every 2 s. The search for a new leader runs beside it and does not wait for it.

## A wrong assumption

Keep-alives had equal call and silence timeouts, so a partition ended them with `kTimeout`, which starts no search. The call timeout
is now the longer one.
