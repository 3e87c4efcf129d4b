# One wheel for every Python

## Problem

The extension was built with pybind11 for Debian's Python 3.11, so it could not be installed in a conda environment. `put` and `get` called
`fsspec.utils.other_paths`, whose parameters changed in fsspec 2023.9.

## The binding

| Option | Outcome |
| --- | --- |
| pybind11, one wheel for each Python | Rejected. Debian 12 has the headers of one version only. |
| ctypes over `libridge.so` | Rejected by reasoning. A batch would pay several foreign calls for each request, and `release_data` would need the GIL on the library's thread. |
| nanobind's stable-ABI mode | Rejected. It needs Python 3.12, and Debian 12 lacks it. |
| **The stable ABI directly** | Chosen. It has the buffer protocol since 3.11. It costs a header of 100 lines. |

The binary that was built with 3.11 passes the tests on conda-forge's 3.15.1. The wheel bundles no libraries: every host that can reach the store has the package.

The module is now `_binding`. Under its old name, a leftover `_native.cpython-311-x86_64-linux-gnu.so` was imported in preference to `_native.abi3.so`.

## fsspec's versions

The rules for pairing sources with destinations differ between versions. `put` and `get` now run fsspec's own method on an object that only
records the pairs, and then copy those in batches. A first attempt left everything to fsspec, and wrote the wrong files: given two lists,
2022.11 sorts only the sources. That case stays ours.

All 136 abstract tests of fsspec 2026.9.0 pass. Debian's 2022.11.0 has none, so `find` and `glob` are also compared with the installed version's local file system.
