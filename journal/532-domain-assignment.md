# Keeping the fault tolerance on few failure domains

## Problem

The placement rule lets the parity of one mirror share a domain with another mirror. With fewer domains than units, some allowed placements survive
more losses than others: 1 or 2 for `-N 2 --ec 2+1` on four domains. Every rewrite drew a new one ([the bug](bugs/fold-lowers-fault-tolerance.md)).

| Option | Outcome |
| --- | --- |
| Report only what the rule guarantees | Rejected: a weaker promise |
| Refuse a worse result, and let the worker draw again | Rejected alone. Some merges have no equally good placement, so their files would never leave the queue: small writes are 1+1 stripes that survive 3 losses on four domains, and their merge survives 2 |
| Reuse the domains of the old layer | Rejected. The new layer can have more units, and a drain removes a domain |
| A formula for the best placement | Not found for more than two stripes, or for stripes of different widths |
| A bounded, deterministic search that the shard and the worker both run, and a check in the commit | Chosen |

These were compared by reasoning.

## The search

`assign_domains()` starts with a placement by the rule, and moves or swaps units of the layers whose bytes survive too few losses. It keeps every step that makes nothing
worse, and stops at the chunk's present tolerance, or after 24 steps for each unit. Its seed comes from the blob ids, so the plan needs no new field.
It runs only for several mirrors with parity, or for copies whose layers differ. If unused domains suffice, the worker places by load as before.

A conversion deletes the old mirrors, so the new ones are also assessed alone.

`count_fatal_losses()` now uses small sorted vectors instead of B-trees, because the search calls it for each step. The CPU time of the search was not measured.

## Limits

- A merge that is left out, or a blob that stays outside of its pool, is considered again only when its chunk is next stored or scanned.
- A writer does not search, so a new file gets either tolerance.
- Wrong guess: that a conversion from 2+1 to 3+1 on five domains could keep a tolerance of 2. Each stripe has one domain of its own, for three data units.
