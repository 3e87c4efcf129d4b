import os
import pty
import signal
import subprocess
import threading
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from file_trees import MIB, UNUSUAL_NAMES, make_bytes, write_files
from harness import COMMAND_TIMEOUT_S, Cluster, parse_json_lines, run_ridge


def list_paths(cluster: Cluster, directory: str) -> set[str]:
    return {entry["path"] for entry in cluster.run_json("ls", "-r", f"ridge:{directory}")}


def test_mkdir_ls_stat(shared_cluster: Cluster, store_directory: str) -> None:
    store = f"ridge:{store_directory}"
    shared_cluster.run("mkdir", f"{store}/b", f"{store}/b/c", f"{store}/b/c/d")
    shared_cluster.run("mkdir", "-p", f"{store}/a/x/y", f"{store}/b")
    results = shared_cluster.run_json("mkdir", f"{store}/b", f"{store}/missing/x", exit_code=3)
    assert sorted(result["result"] for result in results) == ["error", "refused"]
    shared_cluster.write_file(f"{store_directory}/c", b"12345")
    assert shared_cluster.run("ls", store).stdout == b"a\nb\nc\n"
    assert shared_cluster.run("ls", "-l", store).stdout.splitlines()[2].split()[4] == b"5"
    [attributes] = shared_cluster.run_json("stat", f"{store}//b/.././c")
    assert (attributes["type"], attributes["size"], attributes["uid"]) == ("file", 5, os.geteuid())
    assert len(list_paths(shared_cluster, store_directory)) == 7
    assert store_directory[1:] in shared_cluster.run("ls").stdout.decode().split()
    shared_cluster.run("stat", f"{store}/c/", exit_code=3)


def test_cat_keeps_order_and_continues_after_error(
    shared_cluster: Cluster, store_directory: str, tmp_path: Path
) -> None:
    contents = write_files(tmp_path, 200)
    contents["file-7"] = make_bytes(9 * MIB)
    (tmp_path / "file-7").write_bytes(contents["file-7"])
    (tmp_path / "link").symlink_to("file-3")
    shared_cluster.run("cp", "-rT", tmp_path, f"ridge:{store_directory}")
    paths = [f"ridge:{store_directory}/{name}" for name in ("missing", ".", *contents, "link")]
    result = shared_cluster.run("cat", *paths, exit_code=3)
    assert result.stdout == b"".join(contents.values()) + contents["file-3"]
    assert b"missing" in result.stderr and b"is a directory" in result.stderr


def test_mv(shared_cluster: Cluster, store_directory: str) -> None:
    store = f"ridge:{store_directory}"
    shared_cluster.run("mkdir", f"{store}/a", f"{store}/b", f"{store}/c")
    for name in ("a/file", "b/file", "other"):
        shared_cluster.write_file(f"{store_directory}/{name}", name.encode())
    shared_cluster.run("mv", f"{store}/a/file", f"{store}/b/file", f"{store}/c", exit_code=3)
    shared_cluster.run("mv", "-n", f"{store}/other", f"{store}/c/file", exit_code=3)
    shared_cluster.run("mv", f"{store}/other", f"{store}/missing/", exit_code=3)
    shared_cluster.run("mv", f"{store}/c", f"{store}/c/inner", exit_code=3)
    assert shared_cluster.run("cat", f"{store}/c/file", f"{store}/b/file").stdout == b"a/fileb/file"
    shared_cluster.run("mv", f"{store}/other", f"{store}/c/file")
    shared_cluster.run("mv", f"{store}/c", f"{store}/a")
    assert shared_cluster.read_file(f"{store_directory}/a/c/file") == b"other"


def test_rm(shared_cluster: Cluster, store_directory: str, tmp_path: Path) -> None:
    store = f"ridge:{store_directory}"
    write_files(tmp_path / "kept", 2)
    for index in range(5):
        write_files(tmp_path / f"tree/{index}/inner", 100, max_size=10)
    (tmp_path / "tree/link").symlink_to("../kept")
    shared_cluster.run("cp", "-rT", tmp_path, store)
    all_paths = list_paths(shared_cluster, store_directory)
    for arguments in (
        [f"{store}/tree"],
        ["-r", f"{store}/tree/link/"],
        ["-r", f"{store}/tree/.."],
        [f"{store}/x"],
    ):
        shared_cluster.run("rm", *arguments, exit_code=3)
    shared_cluster.run("rm", "-f", f"{store}/x")
    planned = shared_cluster.run_json("rm", "-r", "--dry-run", f"{store}/tree")
    assert list_paths(shared_cluster, store_directory) == all_paths

    removed = {result["path"] for result in shared_cluster.run_json("rm", "-r", f"{store}/tree")}
    assert (
        removed == {result["path"] for result in planned} == {path for path in all_paths if "/tree" in path}
    )
    assert list_paths(shared_cluster, store_directory) == all_paths - removed


def test_any_name_survives_json_and_lists_and_is_escaped_in_text(
    shared_cluster: Cluster, store_directory: str
) -> None:
    paths = {f"{store_directory}/{name}" for name in UNUSUAL_NAMES}
    shared_cluster.run("mirror", "create", "-N", 1, *(f"ridge:{path}" for path in paths))
    assert list_paths(shared_cluster, store_directory) == paths
    text = shared_cluster.run("ls", f"ridge:{store_directory}").stdout.decode()
    assert len(text.splitlines()) == len(paths) and "\x1b" not in text and "\\xff\\xfe" in text
    found = shared_cluster.run("find", "-0", f"ridge:{store_directory}").stdout
    assert {
        result["path"] for result in shared_cluster.run_json("rm", "-0", "--files-from", "-", stdin=found)
    } == paths


def test_policy_is_inherited_and_checked(shared_cluster: Cluster, store_directory: str) -> None:
    store = f"ridge:{store_directory}"
    assert b"-N 1 --ec 8+2 --sync delayed" in shared_cluster.run("policy", "get", store).stdout
    shared_cluster.run("policy", "set", store, "-N", 2, "--ec", "2+1", "--sync", "immediate")
    for options in (["--ec", "16+2"], ["-N", "20"]):
        results = shared_cluster.run_json("policy", "set", store, *options, exit_code=3)
        assert results[0]["result"] == "refused"
    shared_cluster.run("mkdir", f"{store}/inner")
    shared_cluster.write_file(f"{store_directory}/inner/file", make_bytes(MIB))
    layout = shared_cluster.get_layout(f"{store_directory}/inner/file")
    assert [
        (mirror["id"], mirror["kind"], mirror["state"], mirror.get("source_mirror_id"))
        for mirror in layout["mirrors"]
    ] == [
        (1, "data", "in-sync", None),
        (2, "data", "in-sync", None),
        (3, "parity", "in-sync", 1),
        (4, "parity", "in-sync", 2),
    ]
    shared_cluster.run("policy", "set", store, "-N", 1, "--sync", "delayed")
    [policy] = shared_cluster.run_json("policy", "get", store)
    assert (policy["mirror_count"], policy["ec"], policy["sync"]) == (1, None, "delayed")


def test_interrupted_command_reports_exactly_what_it_changed(
    shared_cluster: Cluster, store_directory: str
) -> None:
    with subprocess.Popen(
        ["seq", "-f", f"ridge:{store_directory}/%.0f", "100000000"], stdout=subprocess.PIPE
    ) as names:
        process = shared_cluster.spawn(
            "mirror",
            "create",
            "-N",
            2,
            "--json",
            "--files-from",
            "-",
            bufsize=0,
            stdin=names.stdout,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
        )
        assert process.stdout is not None
        first_line = process.stdout.readline()
        process.send_signal(signal.SIGINT)
        output, errors = process.communicate(timeout=120)
        names.kill()
    reported_paths = {result["path"] for result in parse_json_lines(first_line + output)}
    assert process.returncode == 1
    assert f"interrupted; {len(reported_paths)} done, 0 refused, 0 failed".encode() in errors
    assert list_paths(shared_cluster, store_directory) == reported_paths


def test_streams_input_and_shows_progress_on_terminal(shared_cluster: Cluster, store_directory: str) -> None:
    terminal, terminal_device = pty.openpty()
    process = shared_cluster.spawn(
        "mkdir",
        "-v",
        "--files-from",
        "-",
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        stderr=terminal_device,
        bufsize=0,
    )
    os.close(terminal_device)
    assert process.stdin is not None and process.stdout is not None
    process.stdin.write(f"ridge:{store_directory}/a\n".encode())
    assert process.stdout.readline().endswith(b"/a: created\n")
    while b"1 done" not in os.read(terminal, 1000):
        pass
    process.communicate(timeout=120)
    os.close(terminal)
    assert process.returncode == 0


def test_closed_or_full_stdout_is_a_failure(shared_cluster: Cluster, store_directory: str) -> None:
    shared_cluster.write_file(f"{store_directory}/file", make_bytes(20 * MIB))
    process = shared_cluster.spawn(
        "cat", f"ridge:{store_directory}/file", stdout=subprocess.PIPE, stderr=subprocess.PIPE
    )
    assert process.stdout is not None and process.stderr is not None
    process.stdout.close()
    assert (process.stderr.read(), process.wait(120)) == (b"", 1)
    with open("/dev/full", "wb") as full_device:
        for arguments in (["status"], ["ls", f"ridge:{store_directory}"]):
            assert shared_cluster.spawn(*arguments, stdout=full_device).wait(120) == 1
    assert shared_cluster.spawn("status", preexec_fn=lambda: os.close(1)).wait(120) == 1


def test_paths_inside_mount_need_no_configuration(
    shared_cluster: Cluster, shared_mounts: tuple[Path, Path], store_directory: str
) -> None:
    directory = shared_mounts[0] / store_directory[1:]
    (directory / "file").write_bytes(b"contents")
    run_ridge("mirror", "extend", "file", cwd=directory)
    run_ridge("mirror", "resync", directory / "file")
    run_ridge("mirror", "split", "--mirror-id", 3, "-f", "split", "./file", cwd=directory)
    assert (directory / "split").read_bytes() == b"contents"
    assert (
        parse_json_lines(run_ridge("layout", "--json", directory / "file").stdout)[0]["path"]
        == f"{store_directory}/file"
    )
    assert sorted(run_ridge("find", ".", cwd=directory).stdout.split()) == [b"./file", b"./split"]
    result = shared_cluster.run("cp", "-r", directory, f"ridge:{store_directory}/inner", exit_code=3)
    assert b"into itself" in result.stderr


def test_mount_of_another_cluster_is_refused(
    start_cluster: Callable[..., Cluster], shared_mounts: tuple[Path, Path], store_directory: str
) -> None:
    cluster = start_cluster(storage_count=1)
    cluster.run("mkdir", f"ridge:{store_directory}")
    assert (
        b"another cluster"
        in cluster.run("rm", "-r", shared_mounts[0] / store_directory[1:], exit_code=3).stderr
    )
    cluster.run("stat", f"ridge:{store_directory}")


@pytest.mark.parametrize(
    "path",
    ["/etc", "ridge:/" + "n" * 256, "ridge:" + "/n" * 3000, ""],
    ids=["local", "name", "path", "empty"],
)
def test_invalid_path_fails_alone(shared_cluster: Cluster, path: str) -> None:
    results = shared_cluster.run_json("stat", path, "ridge:/", exit_code=3)
    assert sorted(result.get("result", "ok") for result in results) == ["error", "ok"]


def test_policy_options_keep_what_they_do_not_name(shared_cluster: Cluster, store_directory: str) -> None:
    store = f"ridge:{store_directory}"
    for options, expected_policy in (
        ("--sync immediate", "-N 1 --ec 8+2 --sync immediate"),
        ("-N 2", "-N 2 --sync immediate"),
        ("--ec 4+2", "-N 1 --ec 4+2 --sync immediate"),
        ("", "-N 1 --ec 4+2 --sync immediate"),
    ):
        output = shared_cluster.run("policy", "set", store, *options.split()).stdout
        assert shared_cluster.run("policy", "get", store).stdout.decode() == f"{store}: {expected_policy}\n"
        assert expected_policy in output.decode()
    shared_cluster.run("mkdir", f"{store}/inner")
    shared_cluster.run("policy", "set", f"{store}/inner", "-N", 3)
    policies = shared_cluster.run_json("policy", "set", "-r", store, "--sync", "delayed")
    assert {(policy["mirror_count"], policy["ec"]) for policy in policies} == {(1, "4+2"), (3, None)}

    shared_cluster.run("mirror", "create", "--sync", "immediate", f"{store}/inner/file")
    assert len(shared_cluster.get_layout(f"{store_directory}/inner/file")["mirrors"]) == 3
    shared_cluster.run("mirror", "convert", "-N", 2, f"{store}/inner/file")
    assert shared_cluster.get_layout(f"{store_directory}/inner/file")["sync"] == "immediate"


def test_symbolic_links_in_a_mount_mean_what_they_mean_to_the_kernel(
    start_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    cluster = start_cluster(storage_count=2)
    mount_point = cluster.mount()
    # The paths that absolute links would reach from the root of the store.
    decoy_root = Path(f"{mount_point}{mount_point}")
    for directory, text in ((mount_point / "step", "expected"), (decoy_root / "step", "decoy")):
        directory.mkdir(parents=True)
        (directory / "file").write_text(text)
    for name, target in (
        ("latest", mount_point / "step"),
        ("latest-file", mount_point / "step/file"),
        ("relative", Path("..") / mount_point.name / "step/file"),
        ("dangling", Path("/step")),
        ("outside", tmp_path),
    ):
        (mount_point / name).symlink_to(target)
    for name in ("latest", "latest/", "latest/file", "latest-file", "relative"):
        assert cluster.run("cat", "-r", f"{mount_point}/{name}").stdout == b"expected"
    for name in ("dangling", "dangling/", "dangling/file", "outside", "missing/../step/file"):
        assert cluster.run("cat", "-r", f"{mount_point}/{name}", exit_code=3).stdout == b""
    cluster.run("rm", mount_point / "dangling/file", exit_code=3)
    cluster.run("mkdir", "-p", mount_point / "dangling", exit_code=3)
    cluster.run("mkdir", "-p", mount_point / "latest", mount_point / "latest/a/b", mount_point / "moved")
    cluster.run("mv", mount_point / "moved", mount_point / "latest")

    local_link = tmp_path / "link"
    local_link.symlink_to(mount_point / "step")
    assert cluster.run("cat", "-r", local_link).stdout == b"expected"
    cluster.run("rm", "-r", local_link, exit_code=3)
    cluster.run("mv", local_link, mount_point / "renamed", exit_code=3)
    assert sorted(os.listdir(mount_point / "step")) == ["a", "file", "moved"]


def test_concurrent_policy_changes_keep_each_others_settings(shared_cluster, store_directory):
    paths = [f"ridge:{store_directory}/{index}" for index in range(300)]
    shared_cluster.run("mkdir", *paths)
    for mirror_count, sync_mode in [(3, "immediate"), (2, "delayed")] * 3:
        processes = [shared_cluster.spawn("policy", "set", *paths, *options, stdout=subprocess.DEVNULL)
                     for options in (["-N", mirror_count], ["--sync", sync_mode])]
        assert [process.wait(COMMAND_TIMEOUT_S) for process in processes] == [0, 0]
        policies = shared_cluster.run_json("policy", "get", *paths)
        settings = {(policy["mirror_count"], policy["sync"]) for policy in policies}
        assert settings == {(mirror_count, sync_mode)}


@pytest.mark.parametrize("arguments", [("policy", "set", "-N", "2"), ("mirror", "verify"),
                                       ("mirror", "resync"), ("layout",), ("quota", "get")], ids="-".join)
def test_recursive_command_skips_removed_entries(shared_cluster, shared_mounts, store_directory, arguments):
    stop_event = threading.Event()

    def create_and_remove_entries(directory):
        while not stop_event.is_set():
            directory.mkdir()
            directory.with_suffix(".nc").touch()
            directory.rmdir()
            directory.with_suffix(".nc").unlink()

    with ThreadPoolExecutor(8) as executor:
        changes = [executor.submit(create_and_remove_entries, shared_mounts[0] / store_directory[1:] / name)
                   for name in "abcdefgh"]
        try:
            for _ in range(30):
                shared_cluster.run(*arguments, "-r", f"ridge:{store_directory}")
        finally:
            stop_event.set()
        for change in changes:
            change.result()
