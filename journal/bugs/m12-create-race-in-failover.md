# A failover let `open(O_CREAT)` give ESTALE

It was a documented limit ([journal 331](../331-name-reservations.md)), and was not reproduced on a mount.

**Cause.** The reservation that decides the kernel's one retry was only in the leader's memory.

**Fix.** It is stored, and the next leader keeps it for 2 s. A mount that stalls for longer than its reservation can still get the error (`known_issue_create_after_stall`). A reservation without
an end would let a dead mount block the name until its session expires.

**Failed attempt.** A reservation of 30 s. The kernel does not say that no create will follow a lookup: after an ESTALE, `open("missing/file", O_CREAT)` reserves `missing`.
Without any fault, another mount's `mkdir` of it then waited 30 s instead of 1 s.

**Why the mount cannot decide alone.** The retry's CREATE already opens a regular file that exists. Two cases are left. The name has become a symbolic link or a special file,
which the reply to a CREATE cannot name. Or the create came as MKNOD from a call with unknown flags, so that neither EEXIST nor success is known to be right.

**Test.** `Sessions.NameReservationSurvivesAFailover`.

**Cost.** One log write for each such retry. Not measured.
