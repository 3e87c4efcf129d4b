"""Creates and compares local directory trees."""

import hashlib
import os
import random
import stat
from pathlib import Path

MIB = 1 << 20
CHUNK_SIZE = 8 * MIB
# Valid names that break careless quoting, splitting or decoding.
UNUSUAL_NAMES = [
    os.fsdecode(name)
    for name in (
        b"with space",
        b"new\nline",
        b"\xff\xfe",
        b"caf\xc3\xa9",
        b"\x1b[31mred",
        b'back\\slash"',
        b"-r",
        b"[a,b]",
        b"{}",
        b"return\r",
        b"n" * 200,
    )
]


def make_bytes(size: int, seed: int | str = 0) -> bytes:
    return random.Random(seed).randbytes(size)


def write_large_file(path: Path, size: int) -> None:
    with path.open("wb") as file:
        for offset in range(0, size, CHUNK_SIZE):
            file.write(make_bytes(min(CHUNK_SIZE, size - offset), offset))


def write_files(directory: Path, file_count: int, max_size: int = 20000, seed: int = 0) -> dict[str, bytes]:
    """Writes non-empty files with random sizes and contents, and returns their contents by name."""
    directory.mkdir(parents=True, exist_ok=True)
    generator = random.Random(seed)
    contents = {
        f"file-{index}": generator.randbytes(generator.randint(1, max_size)) for index in range(file_count)
    }
    for name, data in contents.items():
        (directory / name).write_bytes(data)
    return contents


def read_files(directory: Path) -> dict[str, bytes]:
    return {path.name: path.read_bytes() for path in directory.iterdir()}


def hash_file(path: Path) -> str:
    with path.open("rb") as file:
        return hashlib.file_digest(file, "sha256").hexdigest()


def describe_tree(root: Path) -> dict[str, tuple[str, str]]:
    """Returns the mode, and the hash or the link target, of each entry by relative path."""
    entries = {}
    for directory, directory_names, file_names in os.walk(root):
        for name in directory_names + file_names:
            path = Path(directory, name)
            mode = path.lstat().st_mode
            contents = (
                os.readlink(path) if stat.S_ISLNK(mode) else hash_file(path) if stat.S_ISREG(mode) else ""
            )
            entries[str(path.relative_to(root))] = (stat.filemode(mode), contents)
    return entries


def corrupt_stored_bytes(data_directory: Path, pattern: bytes) -> int:
    """Inverts one byte of each occurrence of `pattern` in a server's files, and returns their number."""
    count = 0
    for path in (path for path in data_directory.rglob("*") if path.is_file()):
        with path.open("r+b") as file:
            contents = file.read()
            offset = contents.find(pattern)
            while offset >= 0:
                os.pwrite(file.fileno(), bytes([contents[offset] ^ 0xFF]), offset)
                count += 1
                offset = contents.find(pattern, offset + 1)
            os.fsync(file.fileno())
    return count
