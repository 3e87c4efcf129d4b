# Mirrors that block each other's placement

## Problem

Resync placed one mirror at a time and never moved the others. Two 8+2 mirrors on 11 domains occupy all of them, so a
third, unstriped mirror had no domain, although the layout was accepted and a placement exists. 41 of 10,000 simulation
seeds ended with such a file (journal 101), and the checker had an exemption for them.

| Option | Outcome |
| --- | --- |
| Refuse every layout for which some order of placement fails | Rejected. The example would need 17 domains, so `mirror extend` and `mirror convert` would be refused on ordinary clusters. It also misses mirrors that stay striped after their parity is deleted. |
| Search for a joint placement, and move the fewest blobs | Rejected. It is a graph colouring, and the shard would have to run it for each chunk size to decide a refusal. |
| When a plan is blocked, rewrite all current copies, narrowest first, and refuse the layouts for which that order can fail | Chosen. The example needs 10 domains. It costs a rewrite of the chunk, and only on clusters with few domains. |

These were compared by reasoning. The new copies may take each other's old domains, so a partial result could put two
copies of a byte in one domain. The plan is therefore atomic: the worker returns all copies or none.

## The bound

Each unstriped mirror takes one domain for itself. Parity needs only k + p domains. For a stripe of k units beside
narrower or equal stripes of k_j units, Hall's theorem requires, for each subset of s units, s domains beyond those
that are forbidden for all s.

- The subset has at most s overlaps with a stripe of the same k, and s + min(s, k_j - 1) with a narrower one.
- A domain that is forbidden for all s units uses s of these overlaps.
- One domain holds one unit of each stripe. That unit overlaps one unit if k_j = k, and otherwise at most
  min(ceil(k / k_j) + 1, k - 1). A subset larger than the sum of these has no common forbidden domain.

For m equal mirrors this gives the former m - 1 + min(k, m - 1). Two mirrors never need more than their wider stripe.

Deleting parity can raise the bound: three 3+1 mirrors fit 4 domains, but one of them beside two unstriped mirrors needs 5.
Such a deletion is now refused.

`Placement.EveryAcceptedLayoutBecomesSynchronized` applies 20,000 random changes on 3 to 12 domains.
