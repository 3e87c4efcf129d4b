# `numpy.save` and `numpy.load` failed on Python's files

Found by a model that did not write the code.

**Symptom.** With Debian 12's numpy 1.24, both raised `UnsupportedOperation: fileno`.

**Cause.** That version uses the descriptor of any instance of `io.BufferedReader` or `io.BufferedWriter`, and the files were instances.

**Fix.** A file contains such a buffer, and forwards to it.

**Test.** `test_numpy_saves_and_loads_an_array`, which failed before for both buffered cases.

**Cost.** `isinstance` now gives `io.BufferedIOBase` only. Speed was not measured.
