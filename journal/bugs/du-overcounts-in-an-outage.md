# In an outage, `du` counted omitted files, and scanned once for each PATH

Found by a model that did not write the code. It was a regression of [the count of down servers](du-counts-a-down-server-as-intact.md), and was never released.

- **Symptom.** With a user key, the unprotected files of an unreadable subdirectory were counted. `du` of 300 directories took 17 s instead of 0.6 s.
- **Cause.** The scan of the down targets had one root, and its reply did not say whether the caller may list a file.
- **Fix.** The request has many roots, and directories that wait during one scan share the next. The reply marks the listable files, and `du` counts only those if its job omitted a subdirectory. The 300 directories take 0.34 s.
- **Rejected.** One scan from `/`, matched by path. A path ends at the first unreadable ancestor, and shows only one of several hard links.
- **Test.** `test_du_omits_an_unreadable_subdirectory_in_an_outage`. No test counts the scans.
- **Cost.** The scan reads each file's ancestors up to `/`, and only once, so it can miss a file that is renamed meanwhile, as the job can.
