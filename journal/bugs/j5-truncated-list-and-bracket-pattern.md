# `rm -0` removed a truncated path, and `find --name` missed files

**Found by:** a model that did not write the code.

**Symptom:** after `find` was killed, `rm` took a prefix of the last path for a name. `--name '[0-9]*.[0-9]'` matched
nothing. Related: `??.tmp` matched `é.tmp`, `--older-than 3M` meant minutes, and `cp --json FILE -` appended JSON to the
data.

**Cause:** output was written in blocks that a pipe splits, and the end of a list ended an entry. Option values got the
`./` that protects operands from CLI11.

**Fix:** text is written in whole records of at most `PIPE_BUF` bytes, which also protects lists with newlines. `rm -0`
fails at a last entry without its NUL; other commands still accept one. Option values are passed unchanged. A UTF-8
locale alone does not fix `??`, because glibc also tries a match of bytes. `M` in a duration is refused, and `cp` to
stdout prints no results there.

**Test:** `test_pipelines.py`, and `QuantitiesTest.RejectsInvalidDurations`.

**Cost:** one write for each 4 KiB of text; not measured.
