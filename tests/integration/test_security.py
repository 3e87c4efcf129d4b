"""User keys, revocation, rotation, the audit log and file modes, on real processes."""

import contextlib
import os
import resource
import socket
import stat
import threading
import tomllib
import uuid
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from file_trees import make_bytes, read_files, write_files
from harness import Argument, Cluster, JsonObject, parse_json_lines, run_ridge


class KeyHolder(Cluster):
    """Runs commands with a new key, which `ridge key ARGUMENTS` writes."""

    def __init__(self, cluster: Cluster, *arguments: Argument) -> None:
        super().__init__(cluster.directory / f"key-{uuid.uuid4().hex}")
        self.directory.mkdir()
        self.key_id: str = run_with_secret(cluster, "key", *arguments, self.config_path)["key_id"]


def run_with_secret(cluster: Cluster, *arguments: Argument) -> JsonObject:
    result = run_ridge("--json", *arguments, "--config", cluster.directory / "node.toml")
    return parse_json_lines(result.stdout)[0]


def create_user(cluster: Cluster, user_id: int, name: Argument = "user") -> KeyHolder:
    return KeyHolder(cluster, "create", "--role", "user", "--uid", user_id, "--gid", user_id, "--name", name)


def make_public_directory(cluster: Cluster, path: str) -> None:
    previous_umask = os.umask(0)
    try:
        cluster.run("mkdir", f"ridge:{path}")
    finally:
        os.umask(previous_umask)


@pytest.fixture
def public_directory(shared_cluster: Cluster, store_directory: str) -> str:
    make_public_directory(shared_cluster, f"{store_directory}/public")
    return f"{store_directory}/public"


@pytest.fixture
def user(shared_cluster: Cluster) -> Iterator[KeyHolder]:
    # The kernel checks the permissions of a mount against the real uid.
    with contextlib.closing(create_user(shared_cluster, os.getuid() or 1001)) as holder:
        yield holder


def test_only_the_owner_reads_mirrors_with_earlier_contents(shared_cluster, public_directory):
    owner, reader = create_user(shared_cluster, 1001), create_user(shared_cluster, 1002)
    path = f"ridge:{public_directory}/file"
    owner.run("mirror", "create", "-N", 2, "--ec", "2+1", path)
    owner.run("cp", "-", path, stdin=b"private")
    owner.run("resync", "wait", path)
    owner.run("mirror", "set", "--mirror-id", 2, "--flags", "nosync", path)
    owner.run("cp", "-", path, stdin=b"public")
    assert reader.run("cat", path).stdout == b"public"
    assert reader.run("mirror", "read", "--mirror-id", 1, path).stdout == b"public"
    reader.run("mirror", "verify", path)
    for mirror_id in (2, 4):
        command = ("mirror", "read", "--allow-stale", "--mirror-id", mirror_id, path)
        assert owner.run(*command).stdout == b"private"
        result = reader.run(*command, exit_code=3)
        assert result.stdout == b"" and b"only the file's owner" in result.stderr


def test_user_key_does_all_ordinary_work(user: KeyHolder, public_directory: str, tmp_path: Path) -> None:
    files = write_files(tmp_path / "tree", 50)
    files["large"] = make_bytes(20 << 20)
    (tmp_path / "tree/large").write_bytes(files["large"])
    tree = f"ridge:{public_directory}/tree"
    user.run("cp", "-r", tmp_path / "tree", tree)
    user.run("resync", "wait", tree)
    user.run("mirror", "extend", "-r", tree)
    user.run("mirror", "resync", "-r", tree)
    user.run("mirror", "verify", "-r", tree)
    assert user.run("mirror", "read", "--mirror-id", 3, f"{tree}/large").stdout == files["large"]
    assert user.run("mirror", "read", "--mirror-id", 2, f"{tree}/large").stdout != b""
    user.run("mirror", "set", "--mirror-id", 3, "--flags", "prefer", f"{tree}/large")
    user.run("mirror", "split", "--mirror-id", 3, "-f", f"{tree}/split", f"{tree}/large")
    user.run("cp", "-r", tree, tmp_path / "copy")
    assert read_files(tmp_path / "copy") == files | {"split": files["large"]}
    user.run("policy", "set", tree, "--ec", "4+2", "--sync", "immediate")
    user.write_file(f"{public_directory}/tree/immediate", files["large"])
    assert user.get_layout(f"{public_directory}/tree/immediate")["fault_tolerance"] == 2
    assert user.run("find", tree, "--mirror-count", 2).stdout.count(b"\n") == 50
    for arguments in (("status",), ("df",), ("ls", "-l", tree), ("resync", "wait"), ("rm", "-r", tree)):
        user.run(*arguments)


def test_user_key_mounts_and_the_servers_enforce_its_uid(
    shared_cluster: Cluster, user: KeyHolder, public_directory: str, tmp_path: Path
) -> None:
    (tmp_path / "private").write_bytes(b"private")
    (tmp_path / "private").chmod(0o600)
    create_user(shared_cluster, 4321).run("cp", tmp_path / "private", f"ridge:{public_directory}")
    directory = user.mount() / public_directory[1:]
    contents = make_bytes(9 << 20)
    (directory / "file").write_bytes(contents)
    with (directory / "file").open("r+b") as file:
        file.write(b"patch")
    (directory / "file").rename(directory / "renamed")
    assert (directory / "renamed").read_bytes() == b"patch" + contents[5:]
    with pytest.raises(PermissionError):
        (directory / "private").read_bytes()
    user.run("cat", f"ridge:{public_directory}/private", exit_code=3)
    user.run("mirror", "read", "--mirror-id", 1, f"ridge:{public_directory}/private", exit_code=3)
    user.run("mirror", "extend", f"ridge:{public_directory}/private", exit_code=3)
    for arguments in (("audit",), ("key", "list"), ("resync", "pause"), ("server", "fail", "storage-0")):
        assert b"needs a key of role admin" in user.run(*arguments, exit_code=1).stderr


def test_revoked_key_is_refused_on_new_and_live_connections(
    shared_cluster: Cluster, user: KeyHolder, public_directory: str
) -> None:
    path = f"{public_directory}/file"
    user.write_file(path, b"contents")
    mounted_path = user.mount() / path[1:]
    assert mounted_path.read_bytes() == b"contents"
    successor = KeyHolder(shared_cluster, "rotate", user.key_id)

    assert shared_cluster.run_json("key", "revoke", user.key_id)[0]["result"] == "ok"
    assert b"is revoked" in user.run("ls", "ridge:/", exit_code=1).stderr
    with pytest.raises(OSError):
        mounted_path.read_bytes()
    successor.write_file(path, b"new contents")
    keys = {key["key_id"]: key for key in shared_cluster.run_json("key", "list")}
    assert (keys[user.key_id]["state"], keys[successor.key_id]["state"]) == ("revoked", "active")
    assert keys[successor.key_id]["uid"] == keys[user.key_id]["uid"]
    shared_cluster.run("key", "revoke", "12345", exit_code=2)
    assert b"--unlisted" in shared_cluster.run("key", "revoke", "f" * 16, exit_code=1).stderr


def test_audit_log_keeps_names_as_text(shared_cluster: Cluster, public_directory: str) -> None:
    key_name = b"a\nb\xff\x1b[2J"
    holder = create_user(shared_cluster, 1001, key_name)
    path = public_directory + os.fsdecode(b"/line\nbreak\xfe\x1b[31m")
    holder.run("mirror", "create", "-N", 2, f"ridge:{path}")
    holder.run("mirror", "delete", "--mirror-id", 2, f"ridge:{path}")
    holder.run("mirror", "delete", "--mirror-id", 1, f"ridge:{path}", exit_code=3)
    holder.run("resync", "pause", exit_code=1)

    all_records = shared_cluster.run_json("audit", "--since", "1h")
    records = [record for record in all_records if record["key_id"] == holder.key_id]
    field_names = ("action", "arguments", "path", "result")
    assert [tuple(record[name] for name in field_names) for record in records] == [
        ("key register", "--role user --uid 1001 --gid 1001", None, "ok"),
        ("mirror create", "-N 2 --sync delayed", path, "ok"),
        ("mirror delete", "--mirror-id 2", path, "ok"),
        ("mirror delete", "--mirror-id 1", path, "refused"),
        ("resync pause", "", None, "denied"),
    ]
    assert os.fsencode(records[0]["key_name"]) == key_name
    text = shared_cluster.run("audit").stdout.decode()
    assert "\x1b" not in text and text.count(holder.key_id) == len(records)
    assert len(text.splitlines()) == len(all_records)
    assert shared_cluster.run_json("audit", "--since", "0s") == []


def write_and_read_files(holder: Cluster, should_stop: threading.Event) -> int:
    file_count = 0
    while not should_stop.is_set():
        contents = os.urandom(100000)
        holder.write_file(f"/public/{file_count}", contents)
        assert holder.read_file(f"/public/{file_count}") == contents
        file_count += 1
    return file_count


def restart_nodes_under_load(cluster: Cluster, holder: Cluster) -> None:
    should_stop = threading.Event()
    with ThreadPoolExecutor() as executor:
        load = executor.submit(write_and_read_files, holder, should_stop)
        try:
            for name in cluster.list_nodes():
                cluster.run_local("kill", name)
                cluster.run_local("start", name)
                cluster.run("metadata", "wait", "--timeout", "2m")
        finally:
            should_stop.set()
        assert load.result() > 0


def test_secret_rotation_under_load(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(storage_count=3, meta_count=3)
    make_public_directory(cluster, "/public")
    cluster.run("policy", "set", "ridge:/public", "-N", 2, "--sync", "immediate")
    admin_key_id = cluster.run_json("key", "list")[0]["key_id"]
    old_user = create_user(cluster, 1001)
    run_ridge("secret", "activate", "--config", cluster.directory / "node.toml", exit_code=1)

    assert run_with_secret(cluster, "secret", "stage")["state"] == "staged"
    restart_nodes_under_load(cluster, old_user)
    assert run_with_secret(cluster, "secret", "activate")["generation"] == 1
    restart_nodes_under_load(cluster, old_user)
    new_user = KeyHolder(cluster, "rotate", old_user.key_id)
    KeyHolder(cluster, "rotate", admin_key_id).config_path.replace(cluster.config_path)
    assert run_with_secret(cluster, "secret", "retire")["state"] == "stable"
    restart_nodes_under_load(cluster, new_user)
    assert b"generation 0 of the cluster secret" in old_user.run("ls", "ridge:/", exit_code=1).stderr


def test_idle_unauthenticated_connections_do_not_keep_a_client_out(
    start_cluster: Callable[..., Cluster],
) -> None:
    cluster = start_cluster(storage_count=1)
    addresses = tomllib.loads(cluster.config_path.read_text())["meta"]
    addresses += [target["address"] for target in cluster.run_json("server", "list", "--targets")]
    descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    with contextlib.ExitStack() as stack:
        for address in addresses:
            host, port = address.rsplit(":", 1)
            assert host.startswith("127.")
            for _ in range(3500):  # A server thread admits 2,048.
                stack.enter_context(socket.create_connection((host, int(port))))
        cluster.write_file("/file", b"contents")
        assert cluster.read_file("/file") == b"contents"


def list_exposed_files(directory: Path) -> list[Path]:
    """Returns the files below `directory` that other users could read or write."""
    modes = {path: path.stat().st_mode for path in directory.iterdir()}
    exposed_paths = [path for path, mode in modes.items() if stat.S_ISREG(mode) and mode & 0o066]
    for path in (path for path, mode in modes.items() if stat.S_ISDIR(mode) and mode & 0o077):
        exposed_paths += list_exposed_files(path)
    return exposed_paths


def test_key_and_data_files_are_private_whatever_the_umask(start_cluster: Callable[..., Cluster]) -> None:
    previous_umask = os.umask(0)
    try:
        cluster = start_cluster(storage_count=2)
        cluster.write_file("/file", b"contents")
        create_user(cluster, 1001)
        run_with_secret(cluster, "secret", "stage")
        cluster.run("backup", "create", cluster.directory / "backup")
    finally:
        os.umask(previous_umask)
    cluster.run_local("down")
    # An operator may have created the data directories with a wider mode.
    for node in cluster.list_nodes().values():
        Path(node["data_directory"]).chmod(0o755)
    assert list_exposed_files(cluster.directory) == []


@pytest.mark.parametrize("group_ids", ["", "100,", ",100", "0x64", "-1", "4294967296"])
def test_malformed_group_id_is_a_usage_error(shared_cluster: Cluster, tmp_path: Path, group_ids: str) -> None:
    result = run_ridge("key", "create", tmp_path / "key", "--role", "user", "--uid", 1001, "--gid", group_ids,
                       "--config", shared_cluster.directory / "node.toml", exit_code=2)
    assert b"--gid" in result.stderr and not list(tmp_path.iterdir())


def test_group_ids_are_decimal(shared_cluster: Cluster) -> None:
    user = KeyHolder(shared_cluster, "create", "--role", "user", "--uid", 1001, "--gid", "0100,7", "--gid", 9)
    [key] = [key for key in shared_cluster.run_json("key", "list") if key["key_id"] == user.key_id]
    assert key["gids"] == [100, 7, 9]
