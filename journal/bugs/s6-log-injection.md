# A file name forged lines in the mount's log

Found by a model that did not write the code.

**Symptom.** A name with a newline and an escape sequence appeared unchanged in the message about an EIO.

**Cause.** Log messages were not escaped.

**Fix.** The log formatter of the `ridge` program escapes every message, for files and syslog, also on the nodes.

**Test.** `test_file_name_stays_on_one_line_of_the_log`.

**Cost.** Backslashes in the log are doubled.
