# The package, the manual and the stored-format archive

No option here was benchmarked; each was chosen by reasoning.

- **CPack, not debhelper.** The install rules already existed in CMake, and debhelper builds a second time in its own
  directory. The test packs the build that is under test.
- **Man pages from `--help`.** A C++ generator would need access to the command tree and another link of the whole
  program. Parsing the help text depends on CLI11's layout, so the package test checks a page and two completions.
- **An upgrade restarts nothing.** With three metadata nodes, two restarts at once make every group unavailable, and
  a maintainer script cannot know what other hosts are doing. `ridge wait-to-stop` is the gate instead. For a storage
  server it waits for repair and then for resync, because a stale file's only fresh copy may be on that server.
- **The archive has one metadata node.** Its test must move to a new loopback address so that runs can overlap, and
  the members of a larger group can only change their addresses one at a time.
