"""`mirror split --dry-run` also checks the new file's directory."""

import contextlib

from test_security import create_user, make_public_directory


def test_dry_run_agrees_with_split(start_cluster):
    cluster = start_cluster(storage_count=3)
    cluster.run("mkdir", "ridge:/read-only")
    for path in ("/full", "/public"):
        make_public_directory(cluster, path)
    cluster.run("quota", "set", "ridge:/full", "--bytes", "1K")
    with contextlib.closing(create_user(cluster, 54321)) as user:
        user.write_file("/public/file", bytes(4096))
        cluster.wait_for_resync()
        for path in ("/read-only/new", "/full/new", "/public/file", "/public/new"):
            for options in (["--dry-run"], []):
                user.run("mirror", "split", *options, "--mirror-id", 2, "-f", f"ridge:{path}",
                         "ridge:/public/file", exit_code=0 if path == "/public/new" else 3)
