"""Self-describing file contents: each block names its write, and every byte is a function of that."""

import random
import struct
import zlib

# Not a power of two, so that blocks straddle pages, checksum blocks, units and chunks.
BLOCK_BYTES = 4000
# The version of a block of zeros, and of a file that does not exist.
EMPTY_VERSION = 0

_HEADER = struct.Struct("<QIII")  # Version, checksum of the path, block index, file size (or zero).
_POOL_BYTES = 1 << 20
_POOL = random.Random(0).randbytes(_POOL_BYTES + BLOCK_BYTES)


def make_version() -> int:
    """Returns an id that no other write has, with overwhelming probability."""
    return random.SystemRandom().randrange(1, 1 << 63)


def make_block(path: str, version: int, index: int, file_size: int = 0) -> bytes:
    offset = (version + index * 7919) % _POOL_BYTES
    header = _HEADER.pack(version, zlib.crc32(path.encode()), index, file_size)
    end = offset + BLOCK_BYTES - _HEADER.size
    return header + _POOL[offset:end]


def make_file(path: str, version: int, size: int) -> bytes:
    """Returns at least `size` bytes. The last block is extended if it would cut off its header."""
    size += max(0, _HEADER.size - size % BLOCK_BYTES)
    return b"".join(make_block(path, version, index, size) for index in range(size // BLOCK_BYTES + 1))[:size]


def decode_blocks(path: str, data: bytes, first_index: int | None) -> list[int | None]:
    """Returns the version of each block, or None for one that no write produced there.

    `first_index` is None for a log, whose blocks all have index 0.
    """
    versions: list[int | None] = []
    for position, offset in enumerate(range(0, len(data), BLOCK_BYTES)):
        end = offset + BLOCK_BYTES
        block = data[offset:end]
        version = int.from_bytes(block[:8], "little")
        index = 0 if first_index is None else first_index + position
        expected = make_block(path, version, index) if version else bytes(BLOCK_BYTES)
        versions.append(version if block == expected else None)
    return versions


def decode_new_file(path: str, data: bytes) -> int | None:
    """Decodes a file that is written once, in place. One that is right but incomplete has EMPTY_VERSION."""
    if len(data) < _HEADER.size:
        return None if data else EMPTY_VERSION
    version = decode_file_range(path, data, 0, reached_end=False)
    return EMPTY_VERSION if version and len(data) < _HEADER.unpack_from(data)[3] else version


def decode_file_range(path: str, data: bytes, offset: int, reached_end: bool) -> int | None:
    """Returns the version of `make_file` that has exactly `data` at the block boundary `offset`, or None."""
    if len(data) < _HEADER.size:
        return None
    version, _, _, size = _HEADER.unpack_from(data)
    end = offset + len(data)
    indexes = range(offset // BLOCK_BYTES, end // BLOCK_BYTES + 1)
    expected = b"".join(make_block(path, version, index, size) for index in indexes)[: len(data)]
    has_expected_size = end == size if reached_end else end <= size
    return version if data == expected and has_expected_size else None
