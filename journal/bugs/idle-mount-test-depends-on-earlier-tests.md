# A test of request counts depended on the tests before it

- **Found by** model-run repetitions of the integration tests. `test_idle_mount_sends_one_request_for_a_call` counted `[7, 4, 4, 4, 4]` requests instead of 1 each.
- **Cause.** The test used a shared mount. After the lookup of a symbolic link, the mount excludes that thread's next inspected call from its cached walks,
  because the kernel may be walking the link's target. The exclusion lasts while the thread repeats the identical call, as the test does. It costs requests, and changes no answer.
  Which tests precede it on a worker varies between runs. After a `readlink` on the shared mount, the test failed 6 times of 6.
- **Wrong guess.** The host's load. Alone, the test counted exactly 1 request in 450 calls at a load average of 180.
- **Fix.** The test has its own mount. Its assertion is unchanged.
