"""What `lost list` shows to a user."""

import os

import pytest
from user_host import OTHER_USER_ID, USER_ID, mount_for_users


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can act as other users")
def test_user_sees_own_files_and_those_in_readable_directories(start_cluster):
    cluster = start_cluster(storage_count=2)
    with mount_for_users(cluster) as host:
        for name, mode in (("open", 0o755), ("searchable", 0o711), ("closed", 0o700)):
            (host.root / name / "run").mkdir(parents=True)
            (host.root / name).chmod(mode)
            for file_name, user_id in (("own", USER_ID), ("other", OTHER_USER_ID)):
                (host.root / name / "run" / file_name).write_bytes(b"x" * 100_000)
                os.chown(host.root / name / "run" / file_name, user_id, user_id)
        assert host.run_json("lost", "list") == []
        for name in ("storage-0", "storage-1"):
            cluster.run_local("kill", name)
        all_rows = {row["path"]: row for row in cluster.run_json("lost", "list")}
        assert len(all_rows) == 6
        assert {row["path"]: row for row in host.run_json("lost", "list")} == {
            path: all_rows[path] for path in ("/open/run/own", "/open/run/other", "/searchable/run/own")}
