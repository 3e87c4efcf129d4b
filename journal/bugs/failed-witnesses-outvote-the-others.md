# Failed witnesses outvoted the others

- **Found by** a model-run check of [the wider witness list](witnesses-shrink-to-one-server.md), whose regression it is.
- **Symptom.** Two of four servers had failed long ago. The other two stopped some seconds before the metadata nodes. With one of five metadata nodes dead, the groups then waited for good.
- **Cause.** While no target was up, the failed servers joined the list, so the two that returned were no majority.
- **Fix.** The record also has the list without the failed servers, which 0.5.0 uses. A majority of either list suffices, and any higher sequence still refutes the disk.
- **Test.** `test_servers_that_failed_earlier_do_not_outvote_the_others`.
- **Cost.** One more field in `disk-sequence`. It needs format version 6, so the wait remains possible before `upgrade finalize`.
