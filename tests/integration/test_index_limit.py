"""docs/storage.md: "A write is accepted only if its copies and parity will fit too".

Each control reaches the limit of the capacity instead of the limit of the index.
"""

import time

import pytest

LIMITS = ["index", "capacity"]


def start_limited_cluster(start_cluster, limit, storage_count, mirror_count):
    cluster = start_cluster("--capacity", "1G" if limit == "index" else "16M", storage_count=storage_count)
    cluster.run_local("down")
    config_path = cluster.directory / "node.toml"
    index_setting = 'target_index_size = "64K"\n' if limit == "index" else ""
    config_path.write_text(f'media = "disk"\n{index_setting}{config_path.read_text()}')
    cluster.run_local("up")
    cluster.run("policy", "set", "ridge:/", "-N", mirror_count)
    return cluster


def write_source_files(directory, file_count):
    for file_index in range(file_count):
        (directory / str(file_index)).write_bytes(b"x" * 8000)


def check_resync_finishes(cluster):
    cluster.run("resync", "wait", "--timeout", "2m", exit_code=None)
    status = cluster.get_status()
    assert status["queued_file_count"] + status["stale_file_count"] == 0, status["summary"]


@pytest.mark.parametrize("limit", LIMITS)
@pytest.mark.slow
def test_writes_during_a_pause_are_resynced(start_cluster, tmp_path, limit):
    cluster = start_limited_cluster(start_cluster, limit, storage_count=2, mirror_count=2)
    write_source_files(tmp_path, 350)
    cluster.run("resync", "pause")
    for batch_index in range(8):
        result = cluster.run("cp", "-r", tmp_path, f"ridge:/batch-{batch_index}", exit_code=None)
        if result.returncode != 0:
            assert b"no space" in result.stderr
            break
        time.sleep(2)  # The reservation reaches the targets.
    cluster.run("resync", "resume")
    check_resync_finishes(cluster)


@pytest.mark.parametrize("limit", LIMITS)
def test_burst_is_resynced(start_cluster, tmp_path, limit):
    cluster = start_limited_cluster(start_cluster, limit, storage_count=3, mirror_count=3)
    write_source_files(tmp_path, 4000)
    assert b"no space" in cluster.run("cp", "-r", tmp_path, "ridge:/tree", exit_code=None).stderr
    check_resync_finishes(cluster)


@pytest.mark.parametrize("limit", LIMITS)
@pytest.mark.slow
def test_accepted_mirrors_are_resynced(start_cluster, tmp_path, limit):
    cluster = start_limited_cluster(start_cluster, limit, storage_count=3, mirror_count=1)
    write_source_files(tmp_path, 4000)
    cluster.run("cp", "-r", tmp_path, "ridge:/tree")
    result = cluster.run("mirror", "extend", "-r", "ridge:/tree", exit_code=None)
    assert result.returncode == 0 or b"are available in suitable failure domains" in result.stderr
    check_resync_finishes(cluster)


def test_target_above_its_index_limit_opens_and_accepts_writes_after_an_increase(start_cluster, tmp_path):
    cluster = start_cluster("--capacity", "1G", storage_count=2)
    config_path = cluster.directory / "node.toml"
    config = config_path.read_text()

    def restart_cluster(settings):
        cluster.run_local("down")
        config_path.write_text(settings + config)
        cluster.run_local("up")

    restart_cluster('media = "flash"\n')
    cluster.run("policy", "set", "ridge:/", "-N", 2)
    write_source_files(tmp_path, 2500)  # 64 KiB hold 1,872 entries.
    cluster.run("cp", "-r", tmp_path, "ridge:/tree")
    check_resync_finishes(cluster)
    restart_cluster('media = "disk"\ntarget_index_size = "64K"\n')
    assert cluster.run("cat", "ridge:/tree/0").stdout == b"x" * 8000
    assert b"no space" in cluster.run("cp", tmp_path / "0", "ridge:/rejected", exit_code=None).stderr
    restart_cluster('media = "disk"\ntarget_index_size = "128K"\n')
    cluster.run("cp", tmp_path / "0", "ridge:/accepted")
    check_resync_finishes(cluster)
