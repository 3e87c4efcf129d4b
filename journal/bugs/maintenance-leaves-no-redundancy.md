# A maintenance left files without redundancy

Found by a model-run check, on real processes. Each case worked once the server counted as failed. `test_protection.py` has their tests.

| Files | Cause | Fix |
| --- | --- | --- |
| In a full pool | Only a chunk with `needs_repair` could use another pool | So can the replacement of a blob on a target that is down |
| With a striped mirror in all other domains | No evacuation rearranged a chunk | That of targets that are down does |
| The contents from before `O_TRUNC` | The scan visited only present copies | It visits all layers |
