"""Known issues of a saturated link. Each test runs in its own network namespace."""

import os

import pytest
from known_issues import check_outcome, mark_known_issue
from slow_links import isolated_cluster, limit_link  # noqa: F401
from user_host import mount_for_users

pytestmark = [pytest.mark.slow, pytest.mark.skipif(os.geteuid() != 0, reason="only root can limit a link")]


@mark_known_issue("progress does not extend the timeout of a metadata call of a command without a key")
def test_command_without_key_waits_for_a_slow_reply(isolated_cluster, tmp_path):  # noqa: F811
    cluster = isolated_cluster
    cluster.run_local("up", "--storage", 2, "--meta", 1, "--meta-threads", 1, "--shards", 1)
    for index in range(1000):
        (tmp_path / f"{index:0250}").touch()
    tmp_path.chmod(0o755)
    cluster.run("cp", "-r", tmp_path, "ridge:/run")
    with mount_for_users(cluster, 'request_timeout = "3s"\n') as host:
        limit_link(cluster, "meta", "sport", "200kbit")
        assert len(host.run("--config", host.config_path, "ls", "ridge:/run", user=0).stdout.split()) == 1000
        listing = host.run("ls", "ridge:/run", exit_code=None)
        assert listing.returncode == 0 or b"gave no result within 3 s" in listing.stderr
        check_outcome(listing.returncode, 0)
