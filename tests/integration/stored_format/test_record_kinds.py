"""Checks that the archives of the current format have every kind of stored key and file."""

import re
import struct
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest
from harness import SOURCE_DIRECTORY
from metadata_log import LogReader, get_key_kind, parse_write_list

ARCHIVE_NAMES = ("0.6.0", "0.6.0-crashes")
# The forms of key that share a prefix with another form, and have no constant in the source.
KEY_VARIANTS = {"Hf", "tD:alias", "tS:directory", "tl:inode", "u:user"}
EXEMPT_KEY_KINDS = {
    "L": "it takes over 40,000 holes in one chunk, and folds remove them faster than a client adds them",
    "R": "only format version 4 wrote the save log, and 0.4.0-crashes has it",
    "U": "as R",
    "V": "as R",
    "\xffrestore": "it is only in a compressed RocksDB table, which this test cannot read. "
                   "The scenario `restore` has it, and test_restored_node_starts_an_incarnation opens that",
}
FILE_NAME_PATTERNS = {"thread-I": "thread-*", "XXXXXXXX": "*", "format-N": "format-*", "/$": "/*"}
BACKUP_FRAME_HEADER = struct.Struct(">II4x")
BACKUP_PREAMBLE_SIZE = 20
BACKUP_HEADER_TAG = 0xFFFFFFFE


def find_in_files(pattern: str, path_pattern: str) -> list[str]:
    matches = [match for path in SOURCE_DIRECTORY.glob(path_pattern)
               for match in re.findall(pattern, path.read_text(), re.DOTALL)]
    assert matches, f"no file {path_pattern} matches {pattern}"
    return matches


def list_enum_characters(enum_name: str) -> set[str]:
    [body] = find_in_files(rf"enum class {enum_name} : uint8_t {{(.*?)}};", "src/meta/**/*.h")
    enumerators = re.findall(r"^ *(k\w+)(?: = '(.)')?", body, re.MULTILINE)
    assert enumerators and all(value for _, value in enumerators), f"{enum_name} needs character values"
    return {value for _, value in enumerators}


def list_declared_key_kinds() -> set[str]:
    """Returns them in the form of `get_key_kind`."""
    prefix_pattern = r"""constexpr char k\w*Key\w*(?:\[\])? = ['"](.)['"]"""
    audit_prefixes = {value if value == "u" else f"u{value}"
                      for value in find_in_files(prefix_pattern, "src/audit/*.*")}
    root_prefixes = set(find_in_files(prefix_pattern, "src/root/*.*"))
    return ((list_enum_characters("KeyPrefix") - {"t"}) | list_enum_characters("FileKey") | audit_prefixes
            | {f"t{value}" for value in list_enum_characters("ExtendedKey")}
            | {f"n{value}" for value in list_enum_characters("CounterKind")}
            | {f"root:{prefix}" for prefix in root_prefixes | audit_prefixes}
            | {f"\xff{name}" for name in find_in_files(r'Key = "\\xff(\w+)"', "src/backup/*.*")}
            | KEY_VARIANTS)


def list_documented_file_kinds() -> set[str]:
    """Returns the names in the first table of each page, below their data directory."""
    kinds = set()
    for page, directory in (("root.md", "meta-*"), ("segments.md", "storage-*/target-*")):
        [table] = find_in_files(r"\| (?:Path|File) \| Contents \|\n(.*?)\n\n", f"docs/formats/{page}")
        for row in table.splitlines():
            kinds |= {f"{directory}/{name}" for name in re.findall("`(.+?)`", row.split("|")[1])}
    return kinds


def make_glob_pattern(file_kind: str) -> str:
    for placeholder, pattern in FILE_NAME_PATTERNS.items():
        file_kind = re.sub(placeholder, pattern, file_kind)
    return f"**/{file_kind}"


def list_backup_key_kinds(path: Path) -> Iterator[str]:
    """See docs/formats/backup.md."""
    with path.open("rb") as file:
        file.seek(BACKUP_PREAMBLE_SIZE)
        while header := file.read(BACKUP_FRAME_HEADER.size):
            tag, size = BACKUP_FRAME_HEADER.unpack(header)
            payload = file.read(size)
            if tag < BACKUP_HEADER_TAG:
                yield from (get_key_kind(tag, key) for key, _ in parse_write_list(payload))


@pytest.fixture(scope="module")
def archive_directory(tmp_path_factory: pytest.TempPathFactory) -> Path:
    directory = tmp_path_factory.mktemp("archives")
    for name in ARCHIVE_NAMES:
        archive = Path(__file__).with_name(f"{name}.tar.xz")
        subprocess.run(["tar", "--extract", "--file", archive, "-C", directory, "--one-top-level"],
                       check=True)
    return directory


def test_archives_have_every_kind_of_key(archive_directory: Path) -> None:
    # The stopped cluster has its older keys in RocksDB tables, and all keys in its backup.
    stored_kinds = set(list_backup_key_kinds(archive_directory / ARCHIVE_NAMES[0] / "backup"))
    for log_directory in archive_directory.glob(f"{ARCHIVE_NAMES[1]}/*/meta-0/thread-0/log"):
        reader = LogReader(log_directory.parents[2])
        reader.read_all_batches()
        stored_kinds |= reader.list_key_kinds()
    assert stored_kinds == list_declared_key_kinds() - EXEMPT_KEY_KINDS.keys()


def test_archives_have_every_kind_of_file(archive_directory: Path) -> None:
    documented_kinds = list_documented_file_kinds()
    paths_by_kind = {kind: set(archive_directory.glob(make_glob_pattern(kind))) for kind in documented_kinds}
    assert [kind for kind, paths in paths_by_kind.items() if not paths] == []
    stored_files = {path for pattern in ("meta-*/*", "meta-*/thread-*/*", "storage-*/target-*/*")
                    for path in archive_directory.glob(f"**/{pattern}")
                    if path.is_file() and path.suffix != ".tmp"}
    assert not stored_files.difference(*paths_by_kind.values()), "docs/formats lacks these files"
