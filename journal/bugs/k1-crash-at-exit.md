# Programs with the C library crashed at exit

**Found by:** a model that did not write the code.

**Symptom:** with TLS, a program that returned from `main` after a put crashed in about half of its runs. A close in a
global destructor crashed and lost its writes.

**Cause:** OpenSSL's exit handler freed its state while the client's thread used it. The thread-local error message and
spdlog's logger were also destroyed too early.

**Fix:** the library turns OpenSSL's exit handler off when it is loaded. If the application has already registered it,
or calls `OPENSSL_cleanup`, the client threads stop first and later calls fail with `ENOTCONN`. The message and the
logger have no destructor. Stopping the threads in an exit handler of our own was rejected: handlers that run later
could not close files.

**Test:** `test_library_works_until_process_exit` in `api/test_c_api.py`.

**Cost:** OpenSSL's memory is not freed at exit.
