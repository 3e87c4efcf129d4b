# The witnesses shrank to the server that failed last

- **Found by** a model-run check of 0.5.0.
- **Symptom.** The storage servers lost power one after another, and then the metadata nodes. With the last server and one metadata node dead, the groups waited.
- **Cause.** Each failed server left the list, and the last list stayed.
- **Fix.** While no target is up, failed ones fill the list. No witness can know of a disk from that time, so the wider list proves as much. Keeping failed servers while another runs was rejected: they would outvote the only one that knows the later sequences.
- **Tests.** `test_witnesses_survive_servers_that_fail_one_after_another`, `Witnesses.IncludeFailedTargetsOnlyWhileNoneIsUp`.
- **Cost.** Before format version 6, servers that are long dead then [count against the majority](failed-witnesses-outvote-the-others.md), unless they are declared lost.
