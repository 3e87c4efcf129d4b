# B4: two overlapping conversions left one copy

Found by a model that did not write the code.

**Symptom.** `mirror convert --ec 2+1` and `mirror convert -N 2` both exited with 0, and the file had one mirror and no
parity.

**Cause.** Each planned its removals from the layout that it had fetched at its start. `mirror delete` and `nosync` during a
conversion had the same effect. A conversion also deleted parity with `nosync`.

**Fix.** Each step names the mirrors and `nosync` flags that it was planned for, and the shard refuses it for any others. The
command plans again after each step, at most 32 times. It keeps parity with `nosync`, or is refused.

**Test.** `Conversion` in `tests/simulation/files`, and the planted bug `convert-from-fetched-layout`.

**Cost.** One or two more requests for each step. Not measured.
