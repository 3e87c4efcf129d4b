"""Metadata nodes return with old disks, or at other addresses."""

import fcntl
import os
import re
import shutil
import subprocess

import pytest
from harness import run_ridge, wait_until
from known_issues import check_outcome, mark_known_issue
from stored_format.metadata_log import list_field_values

PATHS = [f"/directory-{index}/file" for index in range(8)]


def read_log(cluster, name):
    return (cluster.directory / f"logs/{name}.log").read_text()


def copy_disk(cluster, name, copy_directory):
    cluster.run_local("kill", name)
    shutil.copytree(cluster.directory / name, copy_directory / name)
    cluster.run_local("start", name)
    cluster.run("metadata", "wait")


def replace_disk(cluster, name, copy_directory):
    shutil.rmtree(cluster.directory / name)
    shutil.move(copy_directory / name, cluster.directory / name)


def spawn_meta_node(cluster, name, *options):
    with (cluster.directory / f"logs/{name}.log").open("a") as log:
        return cluster.spawn("meta", "--config", cluster.directory / "node.toml", "--name", name,
                             "--data", cluster.directory / name, *options, stderr=log)


def get_meta_address(cluster, name):
    return next(node["address"] for node in cluster.run_json("metadata", "list") if node["name"] == name)


def grow_to_three_nodes(cluster):
    cluster.run_local("up", "--meta", 3)
    assert len(cluster.run_json("metadata", "list")) == 3


def wait_for_root_progress(cluster, expected_field_numbers, description):
    """Waits until each target has stored a GroupProgress of the root group with those nonzero fields."""
    def has_progress(target_directory):
        path = target_directory / "witness"
        progress = next(list_field_values(path.read_bytes()[4:], 3), b"") if path.exists() else b""
        field_numbers = [number for number in range(1, 6) if list(list_field_values(progress, number))]
        return field_numbers == expected_field_numbers

    wait_until(lambda: all(map(has_progress, cluster.directory.glob("storage-*/target-*"))), description)


def wait_for_recorded_growth(cluster):
    wait_for_root_progress(cluster, [3], "the targets have stored the growth")  # configuration_epoch.


def wait_for_recorded_restore(cluster):
    # The fields are incarnation, sole_voter_id and index.
    wait_for_root_progress(cluster, [2, 4, 5], "the targets have stored the restore")


def wait_for_progress_of_all_groups(cluster):
    def count_groups(target_directory):
        path = target_directory / "witness"
        return len(list(list_field_values(path.read_bytes()[4:], 3))) if path.exists() else 0

    wait_until(lambda: set(map(count_groups, cluster.directory.glob("storage-*/target-*"))) == {9},
               "the targets have stored the progress of all groups")


def write_old_contents(cluster):
    for path in PATHS:
        cluster.run("mkdir", f"ridge:{os.path.dirname(path)}")
        cluster.write_file(path, b"old contents")


def configure_only_first_node(cluster):
    config_path = cluster.directory / "node.toml"
    config_path.write_text(re.sub(r'(?m)^(meta = \["[^"]*").*$', r"\1]", config_path.read_text()))


def grow_after_disk_copy(start_cluster, copy_directory, should_wait_for_targets=False):
    """Leaves three stopped metadata nodes, of which meta-0 has its disk from before the others joined."""
    cluster = start_cluster(storage_count=2, has_trash=True)
    write_old_contents(cluster)
    copy_disk(cluster, "meta-0", copy_directory)
    grow_to_three_nodes(cluster)
    if should_wait_for_targets:
        wait_for_recorded_growth(cluster)
    for path in PATHS:
        cluster.write_file(path, b"new contents")
    cluster.run_local("kill", "meta-0", "meta-1", "meta-2")
    replace_disk(cluster, "meta-0", copy_directory)
    return cluster


def assert_new_contents(cluster):
    assert [cluster.read_file(path) for path in PATHS] == [b"new contents"] * len(PATHS)
    cluster.run("metadata", "wait")
    assert all("has deleted its replica" not in read_log(cluster, name) for name in ("meta-1", "meta-2"))


def test_disk_from_before_the_growth_starts_last(start_cluster, tmp_path):
    cluster = grow_after_disk_copy(start_cluster, tmp_path)
    spawn_meta_node(cluster, "meta-1")
    spawn_meta_node(cluster, "meta-2")
    spawn_meta_node(cluster, "meta-0")
    assert_new_contents(cluster)


def start_waiting_node(cluster):
    log_offset = len(read_log(cluster, "meta-0"))
    process = spawn_meta_node(cluster, "meta-0")
    wait_until(lambda: re.search("leading in term|waits for", read_log(cluster, "meta-0")[log_offset:]),
               "meta-0 leads or waits")
    assert "leading in term" not in read_log(cluster, "meta-0")[log_offset:]
    return process


def test_disk_from_before_the_growth_starts_first(start_cluster, tmp_path):
    cluster = grow_after_disk_copy(start_cluster, tmp_path)
    start_waiting_node(cluster)
    spawn_meta_node(cluster, "meta-1")
    spawn_meta_node(cluster, "meta-2")
    assert_new_contents(cluster)


def force_sole_voter(cluster):
    cluster.run("metadata", "override", "meta-0", "--config", cluster.directory / "node.toml", "--sole-voter",
                "--accept-data-loss")


def stop_after_override(start_cluster):
    """Leaves meta-0 as a stopped sole voter. The other two nodes of `meta` are stopped and empty."""
    cluster = start_cluster(storage_count=2, meta_count=3, has_trash=True)
    cluster.run("metadata", "wait")
    cluster.run_local("kill", "meta-0")
    cluster.run_local("wipe", "meta-1", "meta-2")
    cluster.run_local("start", "meta-0")
    wait_until(lambda: cluster.run("metadata", "replicas", exit_code=None).stdout.count(b"recovering") == 9,
               "meta-0 has opened its replicas")
    force_sole_voter(cluster)
    write_old_contents(cluster)
    cluster.run_local("kill", "meta-0")
    return cluster


def test_disk_from_after_an_override_starts_first(start_cluster, tmp_path):
    cluster = stop_after_override(start_cluster)
    shutil.copytree(cluster.directory / "meta-0", tmp_path / "meta-0")
    cluster.run_local("up")
    wait_until(lambda: {row["voter_count"] for row in cluster.run_json("metadata", "replicas")} == {3},
               "each group has three voters")
    cluster.run("metadata", "wait")
    for path in PATHS:
        cluster.write_file(path, b"new contents")
    cluster.run_local("kill", "meta-0", "meta-1", "meta-2")
    replace_disk(cluster, "meta-0", tmp_path)
    start_waiting_node(cluster)
    spawn_meta_node(cluster, "meta-1")
    spawn_meta_node(cluster, "meta-2")
    assert_new_contents(cluster)


@pytest.mark.parametrize("remedy", ["override", "meta"])
def test_survivor_restarts_without_the_destroyed_nodes(start_cluster, remedy):
    cluster = stop_after_override(start_cluster)
    if remedy == "override":
        start_waiting_node(cluster)
        force_sole_voter(cluster)
    else:
        configure_only_first_node(cluster)
        spawn_meta_node(cluster, "meta-0")
    assert [cluster.read_file(path) for path in PATHS] == [b"old contents"] * len(PATHS)


def test_sole_node_restarts_without_its_destroyed_storage_servers(start_cluster):
    cluster = start_cluster(storage_count=2, has_trash=True)
    cluster.run("mkdir", "ridge:/directory")
    cluster.run_local("kill", "meta-0")
    cluster.run_local("wipe", "storage-0", "storage-1")
    spawn_meta_node(cluster, "meta-0")
    wait_until(lambda: "waits for the targets" in read_log(cluster, "meta-0"), "the shards wait")
    for name in ("storage-0", "storage-1"):
        cluster.run("server", "fail", name)
    cluster.run("stat", "ridge:/directory")


def test_stopped_cluster_grows(start_cluster):
    cluster = start_cluster(storage_count=1, has_trash=True)
    cluster.write_file("/file", b"contents")
    cluster.run_local("down")
    grow_to_three_nodes(cluster)
    assert {replica["voter_count"] for replica in cluster.run_json("metadata", "replicas")} == {3}
    assert cluster.read_file("/file") == b"contents"


def test_local_up_fails_if_a_new_node_cannot_join(start_cluster):
    cluster = start_cluster(storage_count=1, has_trash=True)
    (cluster.directory / "meta-1").mkdir()
    # The node waits 2 s for the lock, and then exits.
    with (cluster.directory / "meta-1/lock").open("w") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        result = cluster.run("local", "up", cluster.directory, "--meta", 2, exit_code=1)
    assert b"meta-1" in result.stderr


def test_wait_includes_a_configured_node_that_is_joining(start_cluster, tmp_path):
    cluster = start_cluster(storage_count=1, has_trash=True)
    first_address = get_meta_address(cluster, "meta-0")
    address = f"{first_address.split(':')[0]}:19000"
    cluster.config_path.write_text(
        cluster.config_path.read_text().replace(f'"{first_address}"', f'"{first_address}", "{address}"'))
    # It cannot join, because its `meta` has only its own address.
    config_path = cluster.directory / "joining.toml"
    config_path.write_text((cluster.directory / "node.toml").read_text().replace(first_address, address))
    with (tmp_path / "log").open("w") as log:
        process = cluster.spawn("meta", "--config", config_path, "--name", "meta-1", "--address", address,
                                "--data", tmp_path / "meta-1", stderr=log)
    wait_until(lambda: "joins the running cluster" in (tmp_path / "log").read_text(), "meta-1 listens")
    wait_until(lambda: cluster.run("metadata", "wait", "--timeout", "1s", exit_code=None).stderr.count(
        f"{address} has not joined yet".encode()), "the command waits for meta-1")
    process.kill()
    process.wait()
    cluster.run("metadata", "wait")


def test_disk_moves_to_another_address_during_a_power_cut(start_cluster):
    cluster = start_cluster(storage_count=1, meta_count=3, has_trash=True)
    cluster.write_file("/file", b"contents")
    old_address = get_meta_address(cluster, "meta-2")
    new_address = f"{old_address.split(':')[0]}:19000"
    cluster.run_local("kill", "meta-0", "meta-1", "meta-2")
    for path in (cluster.config_path, cluster.directory / "node.toml"):
        path.write_text(path.read_text().replace(old_address, new_address))
    for name in ("meta-0", "meta-1", "meta-2"):
        spawn_meta_node(cluster, name)
    assert cluster.read_file("/file") == b"contents"
    wait_until(lambda: get_meta_address(cluster, "meta-2") == new_address, "the map has the new address")
    cluster.run("metadata", "wait")


def test_removal_counts_the_replicas_of_a_node_that_is_down(start_cluster):
    cluster = start_cluster("--failure-delay", "1s", storage_count=1, meta_count=6, has_trash=True)
    cluster.run_local("kill", "meta-5")
    wait_until(lambda: next(node["replica_count"] for node in cluster.run_json("metadata", "list")
                            if node["name"] == "meta-5") == 0, "meta-5 has no replicas")
    result = cluster.run("metadata", "remove", "meta-4", exit_code=1)
    assert b"4 metadata nodes for 5 replicas" in result.stderr
    for name in ("meta-5", "meta-4"):
        cluster.run("metadata", "remove", name)
    cluster.run_local("kill", "meta-4")
    cluster.run("metadata", "wait")


@pytest.mark.skipif(os.geteuid() != 0, reason="mounting a tmpfs needs root")
def test_restore_fails_on_a_full_disk(start_cluster, tmp_path):
    cluster = start_cluster(storage_count=1, has_trash=True)
    mount_point = cluster.mount()
    for index in range(100):
        (mount_point / str(index)).touch()
        os.setxattr(mount_point / str(index), "user.padding", os.urandom(60_000))
    cluster.run("backup", "create", tmp_path / "backup")
    cluster.run_local("kill", "meta-0")
    disk_directory = tmp_path / "disk"
    disk_directory.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=2m", "tmpfs", disk_directory], check=True)
    try:
        result = run_ridge("backup", "restore", tmp_path / "backup", "--name", "meta-0",
                           "--config", cluster.directory / "node.toml",
                           "--data", disk_directory / "meta-0", exit_code=1)
    finally:
        subprocess.run(["umount", "--lazy", disk_directory], check=True)
    assert b"No space left on device" in result.stderr


def test_node_takes_a_second_name_of_its_address(start_cluster):
    cluster = start_cluster(storage_count=1, meta_count=3, has_trash=True)
    host, port = get_meta_address(cluster, "meta-2").split(":")
    new_address = f"[::ffff:{host}]:{port}"
    cluster.run_local("kill", "meta-2")
    wait_until(lambda: "down" in {node["state"] for node in cluster.run_json("metadata", "list")},
               "meta-2 is down")
    process = spawn_meta_node(cluster, "meta-2", "--listen-host", host, "--address", new_address)
    wait_until(lambda: process.poll() is not None or get_meta_address(cluster, "meta-2") == new_address,
               "meta-2 has exited or registered")
    assert process.poll() is None


@pytest.mark.slow
def test_two_disks_from_before_the_fifth_node(start_cluster, tmp_path):
    cluster = start_cluster("--failure-delay", "10m", storage_count=3, meta_count=4, has_trash=True)
    names = {f"meta-{index}" for index in range(4)}
    root_names = {row["node"] for row in cluster.run_json("metadata", "replicas") if row["shard"] == 0}
    old_names = [min(root_names), min(names - root_names)]
    for name in old_names:
        copy_disk(cluster, name, tmp_path)
    cluster.run_local("up", "--meta", 5)
    cluster.write_file("/file", b"contents")
    cluster.run_local("kill", *names, "meta-4")
    for name in old_names:
        replace_disk(cluster, name, tmp_path)
    for name in (*names, "meta-4"):
        spawn_meta_node(cluster, name)
    cluster.run("metadata", "wait", "--timeout", "90s")


def wait_for_refusal(cluster, log_offset):
    wait_until(lambda: "waits for the other metadata nodes" in read_log(cluster, "meta-0")[log_offset:],
               "the targets have exposed the old disk")


def test_disk_from_before_the_growth_with_its_old_configuration(start_cluster, tmp_path):
    cluster = grow_after_disk_copy(start_cluster, tmp_path, should_wait_for_targets=True)
    node_config = (cluster.directory / "node.toml").read_text()
    configure_only_first_node(cluster)
    log_offset = len(read_log(cluster, "meta-0"))
    spawn_meta_node(cluster, "meta-0")
    reader = cluster.spawn("cat", f"ridge:{PATHS[0]}", stdout=subprocess.PIPE)
    wait_for_refusal(cluster, log_offset)
    (cluster.directory / "node.toml").write_text(node_config)
    spawn_meta_node(cluster, "meta-1")
    spawn_meta_node(cluster, "meta-2")
    # The reader may reach its connection timeout first.
    assert (reader.communicate()[0], reader.returncode == 0) in [(b"new contents", True), (b"", False)]
    assert_new_contents(cluster)


def test_disk_from_before_the_growth_serves_after_an_override(start_cluster, tmp_path):
    cluster = start_cluster(storage_count=2, has_trash=True)
    write_old_contents(cluster)
    copy_disk(cluster, "meta-0", tmp_path)
    grow_to_three_nodes(cluster)
    wait_for_recorded_growth(cluster)
    cluster.run_local("wipe", "meta-0", "meta-1", "meta-2")
    shutil.copytree(tmp_path / "meta-0", cluster.directory / "meta-0", dirs_exist_ok=True)
    configure_only_first_node(cluster)
    log_offset = len(read_log(cluster, "meta-0"))
    spawn_meta_node(cluster, "meta-0")
    wait_for_refusal(cluster, log_offset)
    force_sole_voter(cluster)
    assert [cluster.read_file(path) for path in PATHS] == [b"old contents"] * len(PATHS)
    result = cluster.run("metadata", "override", "meta-0", "--config", cluster.directory / "node.toml",
                         "--sole-voter", "--accept-data-loss", "--shard", 0, exit_code=1)
    assert b"without a leader" in result.stderr


def test_overwrite_on_a_disk_from_before_the_growth(start_cluster, tmp_path):
    cluster = start_cluster(storage_count=2, has_trash=False)
    contents = os.urandom(200_000)
    cluster.write_file("/file", contents)
    cluster.wait_for_resync()
    copy_disk(cluster, "meta-0", tmp_path)
    grow_to_three_nodes(cluster)
    wait_for_recorded_growth(cluster)
    cluster.run_local("kill", "meta-0", "meta-1", "meta-2")
    os.rename(cluster.directory / "meta-0", tmp_path / "current-disk")
    shutil.move(tmp_path / "meta-0", cluster.directory / "meta-0")
    node_config = (cluster.directory / "node.toml").read_text()
    configure_only_first_node(cluster)
    cluster.run_local("kill", "storage-0", "storage-1")
    log_offset = len(read_log(cluster, "meta-0"))
    meta_node = spawn_meta_node(cluster, "meta-0")
    (tmp_path / "source").write_bytes(os.urandom(200_000))
    writer = cluster.spawn("cp", tmp_path / "source", "ridge:/file")
    cluster.run_local("start", "storage-0", "storage-1")
    wait_for_refusal(cluster, log_offset)
    assert writer.poll() != 0
    for process in (writer, meta_node):
        process.kill()
        process.wait()
    shutil.rmtree(cluster.directory / "meta-0")
    os.rename(tmp_path / "current-disk", cluster.directory / "meta-0")
    (cluster.directory / "node.toml").write_text(node_config)
    for name in ("meta-0", "meta-1", "meta-2"):
        spawn_meta_node(cluster, name)
    cluster.run("metadata", "wait")
    assert cluster.read_file("/file") == contents


def start_disk_from_before_a_restore(start_cluster, tmp_path):
    """Leaves meta-0 waiting with its former disk. The restored disk is in `tmp_path / "restored-disk"`."""
    cluster = start_cluster(storage_count=2, has_trash=True)
    cluster.run("mkdir", "ridge:/directory")
    cluster.run("backup", "create", tmp_path / "backup")
    copy_disk(cluster, "meta-0", tmp_path)
    cluster.restore_backup(tmp_path / "backup")
    wait_for_recorded_restore(cluster)
    cluster.run_local("kill", "meta-0")
    os.rename(cluster.directory / "meta-0", tmp_path / "restored-disk")
    shutil.move(tmp_path / "meta-0", cluster.directory / "meta-0")
    log_offset = len(read_log(cluster, "meta-0"))
    process = spawn_meta_node(cluster, "meta-0")
    pattern = "starts incarnation|from before a restore"
    wait_until(lambda: re.search(pattern, read_log(cluster, "meta-0")[log_offset:]), "meta-0 has the answers")
    assert "starts incarnation" not in read_log(cluster, "meta-0")[log_offset:]
    return cluster, process


def test_disk_from_before_a_restore_does_not_supersede_the_restored_disk(start_cluster, tmp_path):
    cluster, process = start_disk_from_before_a_restore(start_cluster, tmp_path)
    process.kill()
    process.wait()
    shutil.rmtree(cluster.directory / "meta-0")
    os.rename(tmp_path / "restored-disk", cluster.directory / "meta-0")
    cluster.run_local("kill", "storage-0")
    spawn_meta_node(cluster, "meta-0")
    cluster.run("stat", "ridge:/directory")
    assert "this disk is old" not in read_log(cluster, "meta-0")


def test_disk_from_before_a_restore_serves_after_an_override(start_cluster, tmp_path):
    cluster, _ = start_disk_from_before_a_restore(start_cluster, tmp_path)
    force_sole_voter(cluster)
    cluster.write_file("/directory/file", b"contents")
    assert cluster.read_file("/directory/file") == b"contents"


@pytest.mark.slow
def test_old_disk_starts_with_a_server_that_was_down_since_its_copy(start_cluster, tmp_path):
    cluster = start_cluster(storage_count=2, has_trash=True)
    wait_for_progress_of_all_groups(cluster)
    cluster.run_local("kill", "storage-0")
    copy_disk(cluster, "meta-0", tmp_path)
    cluster.run("mkdir", "ridge:/directory")
    cluster.run_local("kill", "meta-0", "storage-1")
    replace_disk(cluster, "meta-0", tmp_path)
    spawn_meta_node(cluster, "meta-0")
    cluster.run_local("start", "storage-0")
    result = cluster.run("mkdir", "ridge:/directory", exit_code=3)
    assert b"found no leader of metadata shard" in result.stderr
    assert "which know whether this disk is old" in read_log(cluster, "meta-0")


@mark_known_issue("a sole node's old disk serves if most servers were down since its copy, and answer")
def test_old_disk_starts_with_most_servers_down_since_its_copy(start_cluster, tmp_path):
    cluster = start_cluster(storage_count=3, has_trash=True)
    wait_for_progress_of_all_groups(cluster)
    cluster.run_local("kill", "storage-0", "storage-1")
    copy_disk(cluster, "meta-0", tmp_path)
    cluster.run("mkdir", "ridge:/directory")
    cluster.run_local("kill", "meta-0", "storage-2")
    replace_disk(cluster, "meta-0", tmp_path)
    spawn_meta_node(cluster, "meta-0")
    cluster.run_local("start", "storage-0", "storage-1")
    result = cluster.run("mkdir", "ridge:/directory", exit_code=None)
    assert result.returncode == 0 or b"found no leader of metadata shard" in result.stderr
    check_outcome(result.returncode, 3)


def test_old_disk_starts_after_the_loss_of_its_witness_disk(start_cluster, tmp_path):
    cluster = start_cluster("--targets", 2, storage_count=1, has_trash=True)
    wait_for_progress_of_all_groups(cluster)
    cluster.run_local("pause", "meta-0")
    shutil.copytree(cluster.directory / "meta-0", tmp_path / "meta-0")
    cluster.run_local("resume", "meta-0")
    for _ in range(3):  # The first writes of a witness file may have earlier progress.
        records = {path: path.read_bytes() for path in cluster.directory.glob("storage-0/target-*/witness")}
        cluster.run("mkdir", f"ridge:/{os.urandom(8).hex()}")
        wait_until(lambda: all(path.read_bytes() != record for path, record in records.items()),
                   "both targets have stored the change")
    cluster.run_local("kill", "meta-0", "storage-0")
    replace_disk(cluster, "meta-0", tmp_path)
    witness_directory = cluster.directory / "storage-0/target-0"
    shutil.rmtree(witness_directory)
    witness_directory.mkdir()
    spawn_meta_node(cluster, "meta-0")
    cluster.spawn("local", "start", cluster.directory, "storage-0").wait()
    cluster.run("ls", "ridge:/")
    assert "this disk is old, and" in read_log(cluster, "meta-0")


def test_empty_disks_do_not_confirm_an_old_disk(start_cluster, tmp_path):
    cluster = start_cluster(storage_count=3, has_trash=True)
    wait_for_progress_of_all_groups(cluster)
    copy_disk(cluster, "meta-0", tmp_path)
    cluster.run("mkdir", "ridge:/directory")
    cluster.run_local("kill", "meta-0", "storage-2")
    cluster.run_local("wipe", "storage-0", "storage-1")
    replace_disk(cluster, "meta-0", tmp_path)
    spawn_meta_node(cluster, "meta-0")
    cluster.run_local("start", "storage-0", "storage-1")
    writer = cluster.spawn("mkdir", "ridge:/directory")
    log_offset = len(read_log(cluster, "meta-0"))
    pattern = r"waits for the targets \d+, which"
    wait_until(lambda: writer.poll() == 0 or re.search(pattern, read_log(cluster, "meta-0")[log_offset:]),
               "a shard serves, or waits only for storage-2")
    assert writer.poll() != 0
    cluster.run("server", "fail", "storage-2")
    cluster.run("mkdir", "ridge:/other-directory")


@pytest.mark.slow
def test_old_disk_moves_to_the_address_of_a_voter_that_is_down(start_cluster, tmp_path):
    cluster = start_cluster("--failure-delay", "10m", storage_count=3, meta_count=5, has_trash=True)
    old_names = ["meta-2", "meta-3"]
    old_addresses = {name: get_meta_address(cluster, name) for name in ("meta-3", "meta-4")}
    for name in old_names:
        copy_disk(cluster, name, tmp_path)
    cluster.run_local("kill", "meta-0", "meta-1")
    cluster.write_file("/file", b"contents")
    cluster.run_local("kill", *old_names, "meta-4")
    for name in old_names:
        replace_disk(cluster, name, tmp_path)
    for name in ("meta-0", "meta-1", "meta-2"):
        spawn_meta_node(cluster, name)
    spawn_meta_node(cluster, "meta-3", "--address", old_addresses["meta-4"])
    # A lost log would end the wait after 2 s. The witnesses are asked only after 30 s.
    cluster.run("metadata", "wait", "--timeout", "10s", exit_code=None)
    spawn_meta_node(cluster, "meta-4", "--address", old_addresses["meta-3"])
    cluster.run("metadata", "wait")
    assert cluster.read_file("/file") == b"contents"


def test_two_disks_move_to_other_addresses_during_a_power_cut(start_cluster):
    cluster = start_cluster(storage_count=1, meta_count=3, has_trash=True)
    old_addresses = [get_meta_address(cluster, name) for name in ("meta-1", "meta-2")]
    cluster.run_local("kill", "meta-0", "meta-1", "meta-2")
    for old_address, port in zip(old_addresses, (19000, 19100), strict=True):
        for path in (cluster.config_path, cluster.directory / "node.toml"):
            path.write_text(path.read_text().replace(old_address, f"{old_address.split(':')[0]}:{port}"))
    for name in ("meta-0", "meta-1", "meta-2"):
        spawn_meta_node(cluster, name)
    cluster.run("metadata", "wait")


@pytest.mark.parametrize("has_witness_files", [True, False])
def test_restore_of_a_file_that_two_histories_have_changed(start_cluster, tmp_path, has_witness_files):
    cluster = start_cluster(storage_count=4, has_trash=True)
    cluster.run("policy", "set", "ridge:/", "-N", 2)
    contents = os.urandom(200_000)
    cluster.write_file("/file", contents)
    cluster.wait_for_resync()
    cluster.run("backup", "create", tmp_path / "first-backup")
    copy_disk(cluster, "meta-0", tmp_path)
    for flags in ["prefer", "^prefer"] * 10:
        cluster.run("mirror", "set", "--mirror-id", 1, "--flags", flags, "ridge:/file")
    cluster.run("backup", "create", tmp_path / "backup")
    cluster.run_local("kill", "meta-0")
    replace_disk(cluster, "meta-0", tmp_path)
    if not has_witness_files:
        # As before format version 6, the targets know no progress.
        storage_names = [f"storage-{index}" for index in range(4)]
        cluster.run_local("kill", *storage_names)
        for path in cluster.directory.glob("storage-*/target-*/witness"):
            path.unlink()
        cluster.run_local("start", *storage_names)
    cluster.run_local("start", "meta-0")
    cluster.run("mirror", "convert", "--ec", "2+1", "ridge:/file")
    cluster.wait_for_resync()
    wait_until(lambda: cluster.get_status()["pending_deletion_count"] == 0, "the old blobs are deleted")
    assert cluster.read_file("/file") == contents
    cluster.run_local("wipe", "meta-0")
    run_ridge("backup", "restore", tmp_path / "backup", "--config", cluster.directory / "node.toml",
              "--name", "meta-0", "--data", cluster.directory / "meta-0")
    cluster.run_local("start", "meta-0")
    assert cluster.read_file("/file") == contents
    assert has_witness_files or "this disk is old" not in read_log(cluster, "meta-0")
