"""Reads the keys that a metadata log has written (docs/formats/metadata-log.md)."""

import os
import struct
from collections.abc import Iterator
from pathlib import Path

BATCH_HEADER = struct.Struct("<4s20xQQ8x")
BLOCK_SIZE = 4096
COMPRESSION_MARKER = b"\xff\xff\xff\x7f"
COMPRESSION_HEADER_SIZE = 8


def read_varint(data: bytes, offset: int) -> tuple[int, int]:
    value = shift = 0
    while True:
        value |= (data[offset] & 0x7F) << shift
        offset, shift = offset + 1, shift + 7
        if data[offset - 1] < 0x80:
            return value, offset


def list_field_values(message: bytes, field_number: int) -> Iterator:
    offset = 0
    while offset < len(message):
        tag, offset = read_varint(message, offset)
        value, offset = read_varint(message, offset)
        if tag & 7 == 2:
            value, offset = message[offset:offset + value], offset + value
        if tag >> 3 == field_number:
            yield value


def read_lz4_length(block: bytes, offset: int, length: int) -> tuple[int, int]:
    is_continued = length == 15
    while is_continued:
        length, is_continued, offset = length + block[offset], block[offset] == 255, offset + 1
    return length, offset


def decompress_lz4_block(block: bytes) -> bytes:
    output = bytearray()
    offset = 0
    while True:
        token = block[offset]
        literal_length, offset = read_lz4_length(block, offset + 1, token >> 4)
        output += block[offset:offset + literal_length]
        offset += literal_length
        if offset == len(block):
            return bytes(output)
        distance = int.from_bytes(block[offset:offset + 2], "little")
        match_length, offset = read_lz4_length(block, offset + 2, token & 15)
        for _ in range(match_length + 4):
            output.append(output[-distance])


def parse_write_list(data: bytes) -> Iterator[tuple[bytes, bool]]:
    """Yields each key, and whether it is written rather than erased."""
    offset = 0
    while offset < len(data):
        key_size, offset = read_varint(data, offset)
        value_size_plus_one, offset = read_varint(data, offset)
        yield data[offset:offset + key_size], value_size_plus_one > 0
        offset += key_size + max(value_size_plus_one - 1, 0)


def get_key_kind(shard_id: int, key: bytes) -> str:
    """Returns the key's prefix, with a suffix if that prefix has several forms of key."""
    text = key.decode("latin-1")
    if text[0] == "\xff":
        return text
    is_audit_share = text[:2] in ("us", "ub")
    if shard_id == 0:
        return f"root:{text[:2] if is_audit_share else text[0]}"
    if text[:2] == "tl" and len(key) > 10:
        return "tl:inode"
    if text[:2] == "tS" and len(key) > 2:
        return "tS:directory"
    if text[:2] == "tD" and key[10] == 1:
        return "tD:alias"
    if text[:2] == "u\x01":
        return "u:user"
    return text[:2] if text[0] in "tnH" or is_audit_share else text[0]


class LogReader:
    """Follows the log of a sole voter, whose entries are never replaced. It omits the store's older keys."""

    def __init__(self, cluster_directory: Path) -> None:
        self._path = max(cluster_directory.glob("meta-0/thread-0/log/*.log"))
        self._offset = 0
        self._keys: set[tuple[int, bytes]] = set()

    def list_key_kinds(self) -> set[str]:
        """Returns the kind of each key that a group has after the batches that were read."""
        return {get_key_kind(shard_id, key) for shard_id, key in self._keys}

    def list_key_prefixes(self) -> set[str]:
        """Returns the first byte of each key that a shard has after the batches that were read."""
        return {chr(key[0]) for shard_id, key in self._keys if shard_id != 0}

    def read_batch(self) -> bool:
        """Returns False at the end of the log."""
        with self._path.open("rb") as file:
            file.seek(self._offset)
            header = file.read(BATCH_HEADER.size).ljust(BATCH_HEADER.size)
            magic, field_size, data_size = BATCH_HEADER.unpack(header)
            if magic != b"RDLG":
                return False
            self._apply_batch(file.read(field_size), file.read(data_size))
            self._offset = -(-file.tell() // BLOCK_SIZE) * BLOCK_SIZE
        return True

    def read_all_batches(self) -> None:
        while self.read_batch():
            pass

    def drop_unread_batches(self) -> None:
        os.truncate(self._path, self._offset)

    def _apply_batch(self, fields: bytes, data: bytes) -> None:
        offset = 0
        for group in list_field_values(fields, 2):
            shard_id = next(list_field_values(group, 1), 0)
            for entry in list_field_values(next(list_field_values(group, 2), b""), 5):
                end_offset = offset + next(list_field_values(entry, 2), 0)
                write_list = data[offset:end_offset]
                if write_list.startswith(COMPRESSION_MARKER):
                    write_list = decompress_lz4_block(write_list[COMPRESSION_HEADER_SIZE:])
                for key, is_written in parse_write_list(write_list):
                    update = self._keys.add if is_written else self._keys.discard
                    update((shard_id, key))
                offset = end_offset
