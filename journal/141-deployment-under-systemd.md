# The deployment page under systemd

## Problem

The package test only unpacked the files. The units, the maintainer scripts, `/etc/fstab` and host names had never run.

## Options

| Option | Result |
| --- | --- |
| `systemd-analyze verify` | Checks syntax only. It could find none of the defects below |
| systemd-nspawn containers on overlays of one debootstrap image, each with a network namespace | Chosen. The test extracts its commands from `docs/deployment.md`, so the page cannot drift |

It is `make test-deployment`, apart from `make test`, because it needs root and a Debian mirror.

## Findings

| Defect | Found by | Fix |
| --- | --- | --- |
| `apt install` grew a minimal image to 2.8 GB: the package recommended `python3-fsspec`, whose own recommendations follow | The run | It is only suggested |
| `ridge metadata wait --timeout 5m` failed after the 10 s of `connect_timeout` while there was no leader. So did a job script's `resync wait` | The run, through a mistake in the test's network | `--timeout` also covers connecting |
| One disk that does not mount kept the whole server from starting: the root-owned mount point that the page prescribes gives EACCES, and only EIO and corruption were tolerated | Reading, while writing the test | The server runs without that target |
| A host with both services could set neither `address` nor `http_address`: both read one file, and an address needed a port | The same | An omitted port is the role's default |

The units themselves needed no change.

## A wrong guess

The page first used `x-systemd.automount` for a client that boots before the cluster. After the reboot, commands said
that `/mnt/ridge` was in no mount. They read the mount table without touching the path, so that looked like the cause,
and they now trigger an autofs mount first. The test still failed: the test machine's kernel has no autofs. The change
stays, with a unit test of the table only. The page now uses `nofail` and a long `connect_timeout`, which the test runs.
