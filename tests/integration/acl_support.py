"""Sets ACLs, and builds and describes trees with every attribute that an archive copy keeps."""

import os
import random
import stat
import struct
from pathlib import Path

from file_trees import MIB, hash_file, make_bytes

ACCESS_ACL, DEFAULT_ACL = "system.posix_acl_access", "system.posix_acl_default"
TAGS = {("u", False): 1, ("u", True): 2, ("g", False): 4, ("g", True): 8, ("m", False): 16, ("o", False): 32}


def encode_acl(text: str) -> bytes:
    """`text` has entries such as u:1001:6, in the order of getfacl."""
    value = struct.pack("<I", 2)
    for entry in text.split(","):
        kind, qualifier, access = entry.split(":")
        value += struct.pack("<HHi", TAGS[kind, bool(qualifier)], int(access), int(qualifier or -1))
    return value


def set_acl(path: Path, text: str, name: str = ACCESS_ACL) -> None:
    os.setxattr(path, name, encode_acl(text))


def draw_acl(generator: random.Random, ids: list[int]) -> str:
    def draw_entries(kind: str, qualifiers: list[int] | list[str]) -> list[str]:
        return [f"{kind}:{qualifier}:{generator.choice([*range(8), 5, 7, 7])}" for qualifier in qualifiers]

    users, groups = (sorted(generator.sample(ids, generator.randint(0, 3))) for _ in range(2))
    has_mask = bool(users or groups) or generator.random() < 0.5
    return ",".join(draw_entries("u", ["", *users]) + draw_entries("g", ["", *groups])
                    + draw_entries("m", [""] * has_mask) + draw_entries("o", [""]))


def create_archive_tree(root: Path) -> None:
    """Needs root."""
    (root / "project" / "private").mkdir(parents=True)
    for index, name in enumerate(["plain", "shared", "program", "project/notes", "project/private/key"]):
        (root / name).write_bytes(make_bytes(1000 * index, index))
    with (root / "sparse").open("wb") as file:
        for offset in (MIB, 20 * MIB):
            os.pwrite(file.fileno(), make_bytes(MIB), offset)
        file.truncate(64 * MIB)
    os.mkfifo(root / "fifo")
    (root / "symlink").symlink_to("missing")
    for source, name in (("shared", "project/link"), ("shared", "link"), ("symlink", "project/symlink")):
        os.link(root / source, root / name, follow_symlinks=False)
    for index, name in enumerate(["shared", "program", "project", "project/private", "fifo", "symlink"]):
        os.lchown(root / name, 1001 + index, 2001 + index)
    for name, mode in (("program", 0o6755), ("project", 0o3775), ("project/notes", 0o444),
                       ("project/private", 0o500)):
        (root / name).chmod(mode)
    set_acl(root / "shared", "u::6,u:1005:4,g::0,g:2005:6,m::6,o::0")
    set_acl(root / "fifo", "u::6,u:1005:6,g::4,m::0,o::4")
    set_acl(root / "project", "u::7,g::5,g:2005:7,m::7,o::0")
    set_acl(root / "project", "u::7,g::5,g:2005:7,m::7,o::0", DEFAULT_ACL)
    set_acl(root / "project" / "private", "u::7,g::0,o::0", DEFAULT_ACL)
    for name in ("shared", "project", "project/notes"):
        os.setxattr(root / name, "user.origin", name.encode() + b"\0\xff")
    os.setxattr(root / "plain", "user.empty", b"")
    os.setxattr(root / "plain", "trusted.tier", b"cold")
    # rsync leaves a time alone that is in the right second.
    for index, path in enumerate([root, *sorted(root.rglob("*"))]):
        os.utime(path, ns=(0, 10**18 + 1_000_000_007 * index), follow_symlinks=False)


def read_xattrs(path: Path) -> dict[str, bytes]:
    return {name: os.getxattr(path, name, follow_symlinks=False)
            for name in os.listxattr(path, follow_symlinks=False) if not name.startswith("security.")}


def describe_archive_tree(root: Path) -> dict[str, tuple[object, ...]]:
    first_names: dict[int, str] = {}
    description: dict[str, tuple[object, ...]] = {}
    for path in [root, *sorted(root.rglob("*"))]:
        status, name = path.lstat(), str(path.relative_to(root))
        contents: object = os.readlink(path) if stat.S_ISLNK(status.st_mode) else None
        if stat.S_ISREG(status.st_mode):
            contents = hash_file(path), status.st_blocks * 512 // MIB
        description[name] = (stat.filemode(status.st_mode), status.st_uid, status.st_gid, status.st_mtime_ns,
                             first_names.setdefault(status.st_ino, name), read_xattrs(path), contents)
    return description
