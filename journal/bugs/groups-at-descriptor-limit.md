# A mount at its descriptor limit took callers for users without groups

Found by a model that read the code of 0.5.0.

- **Symptom.** By the code, such a caller lost the access of its supplementary groups, and escaped a mode that denies one of them.
- **Cause.** `read_supplementary_groups` took a failed open of /proc/TID/status for an empty list. So did the read of pending signals.
- **Fix.** After EMFILE, a thread with an empty descriptor table of its own reads the file. A reserved descriptor was rejected, because another thread can take it. ENFILE and ENOMEM still give an empty list.
- **Test.** `ProcInspectorDeathTest.ReadsGroupsAtTheDescriptorLimit`.
- **Cost.** One thread start for each such read, only at the limit.
