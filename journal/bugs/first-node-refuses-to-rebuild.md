# A node whose `meta` had only itself refused to rebuild its store

- **Found by** a model-run review of the code.
- **Symptom.** After a growth, the first node exited on a damaged store, and advised a restore.
- **Cause.** It took `meta` for the list of all nodes.
- **Fix.** It also rebuilds if its log has a group with several voters. With a damaged log, the error now advises to extend `meta`.
- **Tests.** `MetaRebuild.FirstNodeRebuildsItsStoreFromNodesThatJoinedLater`.
- **Cost.** None known.
