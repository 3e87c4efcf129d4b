from typing import Any

from _typeshed import ReadableBuffer, WriteableBuffer

VERSION: str
PUT: int
GET: int
STAT: int
LIST: int
MAKE_DIRECTORY: int
REMOVE: int
REMOVE_DIRECTORY: int
RENAME: int
UPLOAD: int
COPY: int
EXCLUSIVE: int
CREATE_PARENTS: int
KEEP_REFERENT: int
NO_FOLLOW: int
RECURSIVE: int

class Attributes:
    inode: int
    size: int
    data_generation: int
    modification_time_ns: int
    mode: int
    user_id: int
    group_id: int

class File:
    def read_into(self, buffer: WriteableBuffer, offset: int, /) -> int: ...
    def read(self, size: int, offset: int, /) -> bytes: ...
    def write(self, data: ReadableBuffer, offset: int, /) -> int: ...
    def truncate(self, size: int, /) -> None: ...
    def get_attributes(self) -> Attributes: ...
    def sync(self) -> None: ...
    def stop_reporting(self) -> None: ...
    def put_unnamed(self) -> None: ...
    def close(self) -> None: ...

class Client:
    def execute_requests(
        self, requests: tuple[tuple[int, bytes, int, int, int, ReadableBuffer, bytes], ...], /
    ) -> list[Any]: ...
    def open(self, path: bytes, flags: int, /) -> File: ...
    def open_unnamed(self, path: bytes, /) -> File: ...

def connect(
    config_path: bytes, unavailable_timeout_ms: int, enables_leases: bool, cache_bytes: int, /
) -> Client: ...
def get_buffer_size(data: ReadableBuffer, /) -> int: ...
