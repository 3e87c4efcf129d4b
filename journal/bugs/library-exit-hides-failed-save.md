# `exit()` with an open library file hid a failed save

**Found by:** a model that did not write the code.

**Symptom:** a background save exceeded a quota, and the program exited without a close. Nothing was logged or listed as lost.

**Cause:** only the close of a file or a client marked unreported failures.

**Fix:** an exit handler, registered when the library is loaded, marks them. It runs after the application's handlers, which may still close a file and get
the error; an earlier mark would make the old bytes unreadable without need. It stops no thread ([why](k1-crash-at-exit.md)), and does
nothing in a process that had no failed save. After `_exit`, a fatal signal or `OPENSSL_cleanup`, nothing is marked, as after a crash.

**Failed attempt:** a destructor function ran too late, after OpenSSL's cleanup, in a program that used OpenSSL before `dlopen`.

**Test:** `test_exit_marks_a_failed_save_unless_an_exit_handler_reports_it`, which failed before.

**Cost:** after a failed save, an exit in an outage takes up to 10 s, and then logs that the mark may be missing.
