"""Reads the keys that a metadata log has written (docs/formats/metadata-log.md)."""

import os
import struct
from collections.abc import Iterator
from pathlib import Path

BATCH_HEADER = struct.Struct("<4s20xQQ8x")
BLOCK_SIZE = 4096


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


class LogReader:
    """Follows the log of a sole voter, whose entries are never replaced. It omits the store's older keys."""

    def __init__(self, cluster_directory: Path) -> None:
        self._path = max(cluster_directory.glob("meta-0/thread-0/log/*.log"))
        self._offset = 0
        self._keys: set[tuple[int, bytes]] = set()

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
                while offset < end_offset:
                    key_size, offset = read_varint(data, offset)
                    value_size_plus_one, offset = read_varint(data, offset)
                    update = self._keys.add if value_size_plus_one else self._keys.discard
                    update((shard_id, data[offset:offset + key_size]))
                    offset += key_size + max(value_size_plus_one - 1, 0)
