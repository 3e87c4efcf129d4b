"""Values that leases cover. Each has a directory of its own and one writer, so its versions are ordered."""

import functools
import os
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from api.api_environment import ridgefs


class MountReader:
    def __init__(self, mount_point: Path) -> None:
        self._mount_point = mount_point

    def read_file(self, path: str) -> bytes:
        return (self._mount_point / path).read_bytes()

    def get_attributes(self, path: str) -> dict[str, int]:
        status = (self._mount_point / path).stat()
        return {"size": status.st_size, "mode": status.st_mode}


class LibraryReader:
    def __init__(self, config_path: Path, **options: object) -> None:
        file_system = ridgefs.RidgeFileSystem(config=str(config_path), **options)
        self.read_file = file_system.cat_file
        self.get_attributes = file_system.info


Reader = MountReader | LibraryReader


def overwrite_file(path: Path, version: int) -> None:
    with open(os.open(path, os.O_WRONLY | os.O_CREAT), "wb") as file:
        file.write(b"%8d" % version)


def get_other_path(path: Path) -> Path:
    """Returns a name in a second directory, which is on another shard."""
    return path.parent / "other" / path.name


def replace_file(path: Path, version: int) -> None:
    overwrite_file(get_other_path(path), version)
    get_other_path(path).rename(path)


def replace_symlink(path: Path, version: int) -> None:
    overwrite_file(path.with_name(str(version)), version)
    path.with_name("new").symlink_to(str(version))
    path.with_name("new").rename(path)


def change_size(path: Path, version: int) -> None:
    os.truncate(path, version) if version else path.touch()


def change_mode(path: Path, version: int) -> None:
    path.chmod(0o600 | version % 64) if version else path.touch(0o600)


def toggle_file(path: Path, version: int) -> None:
    path.unlink() if version % 2 else path.touch()


def toggle_directory(path: Path, version: int) -> None:
    path.rmdir() if version % 2 else path.mkdir()


def toggle_by_rename(create_inode: Callable[[Path], None], path: Path, version: int) -> None:
    if version == 0:
        create_inode(get_other_path(path))
    path.rename(get_other_path(path)) if version % 2 else get_other_path(path).rename(path)


def toggle_link(path: Path, version: int) -> None:
    get_other_path(path).touch()
    path.unlink() if version % 2 else path.hardlink_to(get_other_path(path))


def read_contents(reader: Reader, path: str) -> int:
    return int(reader.read_file(path))


def read_absence(reader: Reader, path: str) -> int:
    try:
        reader.get_attributes(path)
    except FileNotFoundError:
        return 1
    return 0


@dataclass(frozen=True)
class Register:
    write_version: Callable[[Path, int], None]
    read_value: Callable[[Reader, str], int]  # Returns the version modulo `value_count`.
    value_count: int = 1 << 32


REGISTERS = {
    "overwrite": Register(overwrite_file, read_contents),
    "replace": Register(replace_file, read_contents),
    "symlink": Register(replace_symlink, read_contents),
    "truncate": Register(change_size, lambda reader, path: reader.get_attributes(path)["size"]),
    "chmod": Register(change_mode, lambda reader, path: reader.get_attributes(path)["mode"] % 64, 64),
    "link": Register(toggle_link, read_absence, 2),
    "unlink": Register(toggle_file, read_absence, 2),
    "rmdir": Register(toggle_directory, read_absence, 2),
    "rename-file": Register(functools.partial(toggle_by_rename, Path.touch), read_absence, 2),
    "rename-directory": Register(functools.partial(toggle_by_rename, Path.mkdir), read_absence, 2),
}


def read_register(reader: Reader, name: str) -> int:
    return REGISTERS[name].read_value(reader, f"{name}/value")


connect_library = functools.cache(LibraryReader)


def read_register_with_library(config_path: Path, name: str) -> int:
    """Uses one connection for all calls of the process."""
    return read_register(connect_library(config_path, use_leases=True), name)
