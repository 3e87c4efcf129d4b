# 570. Link the Debian objects again for glibc 2.28

## Problem

The program needed 30 shared libraries of Debian 12 and glibc 2.36. Compute nodes run Rocky, SLES or Ubuntu.

## Options

| Option | Result |
| --- | --- |
| Copy Debian's shared libraries | Read from their symbol tables: nine of them need `GLIBC_2.32` or later |
| Compile with conda-forge's libraries | Not built. It has no Intel IPsec library or protozero, and no RocksDB 7.8. A second compilation takes over 44 CPU minutes, its code would differ from the tested code, and a bundled `libstdc++.so.6` loses to one that the application has already loaded |
| Link the same objects against glibc 2.28 and Debian's static archives | Chosen. Static archives carry no symbol versions. Eleven functions and one variable were missing, and `glibc_additions.c` defines them |

fmt, spdlog and toml++ have no static archive, but their headers have the definitions. ISA-L has none either, and Abseil's
hash table uses a thread-local model that a shared library cannot have. Both need only old symbols, so the packages have copies.

## What failed

- `--exclude-libs=ALL` on the program hid jemalloc's `malloc` from glibc, so `free` crashed on the result of `realpath`.
- OpenSSL's curve448 code has a global `gf_mul`, as ISA-L has. With static linking it took ISA-L's calls. Small files passed, and the
  demo crashed at the first use of that function. No other name is defined twice in these libraries (`nm`). The script renames OpenSSL's.

## Speed

`ridge bench checkpoint --workload small --scale 0.03 --tls --storage 16 --clients 8` on tmpfs, alternately, at a load of 80 on 32 cores:

| Build | CPU for a file, µs |
| --- | --- |
| Debian | 339, 307, 344 |
| Portable | 259, 343, 288 |

The difference is within the noise. The wheel also wrote and read a file in conda-forge's Python 3.11, loaded by glibc 2.28.
