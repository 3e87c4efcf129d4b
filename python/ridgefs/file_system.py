"""The fsspec file system. Its method and parameter names are fsspec's."""

from __future__ import annotations

import contextlib
import datetime
import errno
import functools
import io
import os
import posixpath
import shutil
import stat
from collections.abc import Iterable, Iterator, Mapping, Sequence
from typing import TYPE_CHECKING, Any, TypeVar

from fsspec import AbstractFileSystem
from fsspec.callbacks import Callback
from fsspec.compression import compr
from fsspec.core import get_compression
from fsspec.utils import stringify_path

from ridgefs import _binding, local_transfer, patterns, ranges
from ridgefs.connection import (Request, Settings, decode_name, encode_path, execute_requests,
                                raise_first_error)
from ridgefs.errors import MISSING_ERRORS, convert_read_errors, mark_store_errors
from ridgefs.file import CachingReader, CompressedWriter, RawFile, add_buffer
from ridgefs.path_pairs import PairVisitor, convert_paths
from ridgefs.transaction import LayeredFile, RidgeTransaction

if TYPE_CHECKING:
    from _typeshed import ReadableBuffer

Info = dict[str, Any]
Path = str | os.PathLike[str]
AnyPath = TypeVar("AnyPath", bound=Path)

# The inherited glob and expand_path rely on the find of their own version.
_DOES_FIND_INCLUDE_ROOT = patterns.FSSPEC_VERSION >= (2023, 9)
_DEFAULT_RANGE_ERROR_MODE = "return" if patterns.FSSPEC_VERSION >= (2023, 1) else "raise"


def _make_info(path: str, attributes: _binding.Attributes, is_link: bool = False) -> Info:
    mode = attributes.mode
    return {
        "name": path,
        "size": attributes.size,
        "type": "file" if stat.S_ISREG(mode) else "directory" if stat.S_ISDIR(mode) else "other",
        "islink": is_link or stat.S_ISLNK(mode),
        "mode": mode,
        "uid": attributes.user_id,
        "gid": attributes.group_id,
        "mtime": attributes.modification_time_ns / 1e9,
        "ino": attributes.inode,
        "generation": attributes.data_generation,
    }


class RidgeFileSystem(AbstractFileSystem):  # type: ignore[misc]
    """The store that the client configuration `config` names (default: $RIDGE_CONFIG).

    Calls on many files run as one batch. With `auto_mkdir`, writing a file creates its
    missing parent directories. A read waits `unavailable_timeout_s` for a server with its bytes to return.
    With `use_leases`, repeated reads do not ask the metadata service, and can be old if this host's clocks
    stop. `cache_bytes` bounds the cache of file contents, which never returns old bytes.
    An instance may be pickled, shared by threads, and used after a fork.
    """

    protocol = "ridge"
    root_marker = "/"

    def __init__(self, config: Path | None = None, auto_mkdir: bool = True,
                 unavailable_timeout_s: float = 30, use_leases: bool = False, cache_bytes: int = 512 << 20,
                 **options: Any) -> None:
        # By process id, because a forked child is outside its parent's transaction.
        self._transactions: dict[int, RidgeTransaction] = {}
        super().__init__(**options)
        self._config = "" if config is None else os.path.abspath(config)
        self._unavailable_timeout_ms = max(round(unavailable_timeout_s * 1000), 1)
        self._uses_leases = use_leases
        self._cache_bytes = max(cache_bytes, 1)
        self._create_flags = _binding.CREATE_PARENTS if auto_mkdir else 0

    def __reduce__(self) -> tuple[Any, ...]:
        """A worker may have another working directory, so a relative `config` becomes absolute."""
        function, (cls, arguments, options) = super().__reduce__()
        if arguments:
            return function, (cls, (self._config or None, *arguments[1:]), options)
        return function, (cls, arguments, {**options, "config": self._config} if self._config else options)

    @property
    def settings(self) -> Settings:
        return Settings(self._config or os.environ.get("RIDGE_CONFIG", ""), self._unavailable_timeout_ms,
                        self._uses_leases, self._cache_bytes)

    @property
    def transaction(self) -> RidgeTransaction:
        if os.getpid() not in self._transactions:
            self._transactions.setdefault(os.getpid(), RidgeTransaction(self))
        return self._transactions[os.getpid()]

    @property
    def _intrans(self) -> bool:
        return self.transaction.is_active

    @_intrans.setter
    def _intrans(self, is_active: bool) -> None:
        if is_active:
            self.transaction.start(should_nest=False)
        else:
            self.transaction.discard_own_state()

    def start_transaction(self) -> RidgeTransaction:
        self._intrans = True
        return self.transaction

    @classmethod
    def _strip_protocol(cls, path: Any) -> Any:
        """The forms ridge://a/b, ridge:///a/b, ridge:/a/b and a/b all become /a/b."""
        if isinstance(path, list):
            return [cls._strip_protocol(element) for element in path]
        return "/" + stringify_path(path).removeprefix("ridge:").strip("/")

    def _encode_path(self, path: Path) -> bytes:
        return encode_path(self._strip_protocol(path))

    def _execute_requests(self, requests: Iterable[Request]) -> list[Any]:
        return execute_requests(self.settings, requests)

    def _execute_on_paths(self, operation: int, paths: Iterable[Path], flags: int = 0) -> list[Any]:
        return self._execute_requests(Request(operation, self._encode_path(path), flags) for path in paths)

    def _execute_on_path(self, operation: int, path: Path, flags: int = 0) -> Any:
        return raise_first_error(self._execute_on_paths(operation, [path], flags))[0]

    # Names. The inherited exists, isfile, isdir and find would report an unreachable store as empty.

    def info(self, path: Path, **options: Any) -> Info:
        return _make_info(self._strip_protocol(path), self._execute_on_path(_binding.STAT, path))

    def _find_mode(self, path: Path, flags: int = 0) -> int:
        """Returns st_mode, or zero if `path` does not exist."""
        try:
            return int(self._execute_on_path(_binding.STAT, path, flags).mode)
        except MISSING_ERRORS:
            return 0

    def exists(self, path: Path, **options: Any) -> bool:
        return self._find_mode(path) != 0

    def lexists(self, path: Path, **options: Any) -> bool:
        return self._find_mode(path, _binding.NO_FOLLOW) != 0

    def isfile(self, path: Path) -> bool:
        return stat.S_ISREG(self._find_mode(path))

    def isdir(self, path: Path) -> bool:
        return stat.S_ISDIR(self._find_mode(path))

    def ukey(self, path: Path) -> str:
        with convert_read_errors():
            return str(super().ukey(path))

    def sizes(self, paths: Iterable[Path]) -> list[int]:
        return [value.size for value in raise_first_error(self._execute_on_paths(_binding.STAT, paths))]

    def modified(self, path: Path) -> datetime.datetime:
        return datetime.datetime.fromtimestamp(self.info(path)["mtime"], datetime.timezone.utc)

    def _convert_entries(self, directory: str,
                         entries: list[tuple[bytes, _binding.Attributes]]) -> list[Info]:
        """A symbolic link gets the attributes of its target, if that exists."""
        prefix = directory.rstrip("/") + "/"
        infos = [_make_info(prefix + decode_name(name), attributes) for name, attributes in entries]
        links = [info for info in infos if info["islink"]]
        targets = self._execute_on_paths(_binding.STAT, (link["name"] for link in links)) if links else []
        for link, target in zip(links, targets):
            if not isinstance(target, OSError):
                link.update(_make_info(link["name"], target, is_link=True))
            elif target.errno == errno.EIO:
                raise target
        return infos

    def ls(self, path: Path, detail: bool = False, **options: Any) -> list[Any]:
        with convert_read_errors():
            try:
                entries = self._execute_on_path(_binding.LIST, path)
                infos = self._convert_entries(self._strip_protocol(path), entries)
            except NotADirectoryError:
                infos = [self.info(path)]
        infos.sort(key=lambda info: str(info["name"]))
        return infos if detail else [info["name"] for info in infos]

    def find(self, path: Path, maxdepth: int | None = None, withdirs: bool = False, detail: bool = False,
             **options: Any) -> list[str] | dict[str, Info]:
        """Lists each level of the tree as one batch. It does not descend into symbolic links."""
        if maxdepth is not None and maxdepth < 1 and _DOES_FIND_INCLUDE_ROOT:
            raise ValueError(f"maxdepth is {maxdepth}, but must be at least 1")
        root = self._strip_protocol(path)
        found: dict[str, Info] = {}
        directories = [root]
        depth = 0
        while directories and (maxdepth is None or depth < max(maxdepth, 1)):
            infos: list[Info] = []
            for directory, entries in zip(directories, self._execute_on_paths(_binding.LIST, directories)):
                if not isinstance(entries, OSError):
                    infos += self._convert_entries(directory, entries)
                    if directory == root and withdirs and _DOES_FIND_INCLUDE_ROOT:
                        found[root] = self.info(root)
                elif not isinstance(entries, MISSING_ERRORS):
                    raise entries
                elif directory == root and self.isfile(root):
                    infos.append(self.info(root))
            found.update((info["name"], info) for info in infos if withdirs or info["type"] != "directory")
            directories = [info["name"] for info in infos
                           if info["type"] == "directory" and not info["islink"]]
            depth += 1
        return dict(sorted(found.items())) if detail else sorted(found)

    def walk(self, path: Path, *arguments: Any, is_subdirectory: bool = False, **options: Any) -> Any:
        """Like `find`, it does not descend into symbolic links. The inherited method recurses into this."""
        with convert_read_errors():
            if is_subdirectory and stat.S_ISLNK(self._find_mode(path, _binding.NO_FOLLOW)):
                return
        yield from super().walk(path, *arguments, is_subdirectory=True, **options)

    def du(self, path: Path, total: bool = True, maxdepth: int | None = None, withdirs: bool = False,
           **options: Any) -> int | dict[str, int]:
        infos = self.find(path, maxdepth, withdirs, detail=True)
        assert isinstance(infos, dict)
        sizes: dict[str, int] = {name: info["size"] for name, info in infos.items()}
        return sum(sizes.values()) if total else sizes

    def mkdir(self, path: Path, create_parents: bool = True, **options: Any) -> None:
        if create_parents:
            self.makedirs(self._parent(path), exist_ok=True)
        self._execute_on_path(_binding.MAKE_DIRECTORY, path)

    def makedirs(self, path: Path, exist_ok: bool = False) -> None:
        if exist_ok:
            self._execute_on_path(_binding.MAKE_DIRECTORY, path, _binding.CREATE_PARENTS)
        else:
            self.mkdir(path)

    def rmdir(self, path: Path) -> None:
        self._execute_on_path(_binding.REMOVE_DIRECTORY, path)

    def rm_file(self, path: Path) -> None:
        self._execute_on_path(_binding.REMOVE, path)

    def expand_path(self, path: Path | Iterable[Path], recursive: bool = False, maxdepth: int | None = None,
                    **options: Any) -> list[str]:
        with convert_read_errors():
            return patterns.expand_paths(self, path, recursive, maxdepth)

    def rm(self, path: Path | list[AnyPath], recursive: bool = False, maxdepth: int | None = None) -> None:
        if maxdepth is not None:
            raise NotImplementedError("rm does not support maxdepth")
        if path == []:
            return
        paths = patterns.expand_paths(self, path, requires_wildcard=True)
        if recursive:
            paths = _drop_descendants(paths)
        flags = _binding.RECURSIVE if recursive else 0
        raise_first_error(self._execute_on_paths(_binding.REMOVE, paths, flags))

    def mv(self, path1: Path | list[AnyPath], path2: Path | list[AnyPath], recursive: bool = False,
           maxdepth: int | None = None, **options: Any) -> None:
        """Renames atomically. As with mv(1), an existing directory receives the sources."""
        if isinstance(path2, list):
            is_list = isinstance(path1, (list, tuple))
            sources = self._strip_protocol(convert_paths(path1)) if is_list else self.expand_path(path1)
            destinations = self._strip_protocol(path2)
        else:
            sources, destination = patterns.expand_paths(self, path1), self._strip_protocol(path2)
            if sources == [destination]:
                return
            is_single = sources == [self._strip_protocol(path1)]
            is_into = not is_single or os.fspath(path2).endswith("/") or self.isdir(destination)
            destinations = [posixpath.join(destination, posixpath.basename(source)) if is_into
                            else destination for source in sources]
        if len(set(destinations)) != len(sources):
            raise ValueError(f"{len(sources)} sources need as many distinct destinations, not {destinations}")
        flags = self._create_flags | _binding.KEEP_REFERENT
        requests = [Request(_binding.RENAME, encode_path(source), flags, new_path=encode_path(new_path))
                    for source, new_path in zip(sources, destinations)]
        # Renames that involve one path or tree twice run in the order of the lists.
        are_independent = len(_drop_descendants([*{*sources, *destinations}])) == 2 * len(sources)
        for batch in [requests] if are_independent else [[request] for request in requests]:
            raise_first_error(self._execute_requests(batch))

    # Contents.

    def open(self, path: Path, mode: str = "rb", block_size: int | None = None, cache_options: Any = None,
             compression: str | None = None, **options: Any) -> Any:
        if "r" not in mode and not options.get("autocommit"):
            with self.transaction.track_call() as files:
                if files is not None:
                    file = self._open_unnamed(files, path, mode, block_size, compression, **options)
                    return file.layers[-1]
            options.setdefault("autocommit", True)
        compression = get_compression(self._strip_protocol(path), compression)
        # For a text mode, the inherited method calls this one with the binary mode.
        if compression is not None and not mode.startswith("r") and "b" in mode:
            raw = super().open(path, mode, 0, cache_options, **options)
            return CompressedWriter(raw, block_size, functools.partial(compr[compression], mode=mode[0]))
        if "b" not in mode and block_size == 0:
            # The text layer's own buffer drops its bytes if a signal handler interrupts RawFile.write.
            block_size = None
        stream = super().open(path, mode, block_size, cache_options, compression, **options)
        if "b" not in mode and stream.writable():
            # In a reference cycle, the layer below may be finalized before this one has passed its text on.
            stream.reconfigure(write_through=True)
        return stream

    def _open_unnamed(self, files: list[Any], path: Path, mode: str, block_size: int | None = None,
                      compression: str | None = None, **options: Any) -> LayeredFile:
        """Adds a file to a transaction's `files`. The inherited `open` would add only one layer of it."""
        compression = get_compression(self._strip_protocol(path), compression)
        binary_mode = mode if "b" in mode else mode.replace("t", "") + "b"
        file = LayeredFile(self._open(path, binary_mode, block_size, autocommit=False))
        with _discard_on_error(file):
            if compression is not None:
                file.layers.append(compr[compression](file.layers[-1], mode=mode[0]))
            if "b" not in mode:
                file.layers.append(io.TextIOWrapper(file.layers[-1], options.get("encoding"),
                                                    options.get("errors"), options.get("newline")))
        files.append(file)
        return file

    def _open(self, path: Path, mode: str = "rb", block_size: int | None = None, autocommit: bool = True,
              **options: Any) -> io.IOBase:
        path = self._strip_protocol(path)
        if mode == "rb" and options.get("cache_type"):
            with convert_read_errors():
                return CachingReader(RawFile(self, str(path), mode), block_size, options["cache_type"],
                                     options.get("cache_options"))
        try:
            raw = RawFile(self, str(path), mode, autocommit)
        except FileNotFoundError:
            if mode.startswith("r") or not self._create_flags:
                raise
            self.makedirs(self._parent(path), exist_ok=True)
            raw = RawFile(self, str(path), mode, autocommit)
        return add_buffer(raw, block_size)

    def _read_ranges(self, paths: Sequence[Path], starts: Sequence[int | None],
                     ends: Sequence[int | None]) -> list[Any]:
        return ranges.read_ranges(self.settings, self._strip_protocol([*paths]), starts, ends)

    def cat_file(self, path: Path, start: int | None = None, end: int | None = None, **options: Any) -> bytes:
        data: bytes = raise_first_error(self._read_ranges([path], [start], [end]))[0]
        return data

    def tail(self, path: Path, size: int = 1024) -> bytes:
        return self.cat_file(path, -size, None if size > 0 else 0)

    def cat_ranges(self, paths: list[AnyPath], starts: list[int | None] | int | None,
                   ends: list[int | None] | int | None, max_gap: int | None = None,
                   on_error: str = _DEFAULT_RANGE_ERROR_MODE, **options: Any) -> list[Any]:
        values = self._read_ranges(paths, starts if isinstance(starts, list) else [starts] * len(paths),
                                   ends if isinstance(ends, list) else [ends] * len(paths))
        return raise_first_error(values) if on_error == "raise" else mark_store_errors(values)

    def cat(self, path: Path | list[AnyPath], recursive: bool = False, on_error: str = "raise",
            start: int | None = None, end: int | None = None, **options: Any) -> Any:
        """`on_error` applies only to absent files. Any other failure raises ReadError."""
        if path == []:
            return {}
        with convert_read_errors():
            paths = self.expand_path(path, recursive)
            values = self._read_ranges(paths, [start] * len(paths), [end] * len(paths))
            raise_first_error([value for value in values if not isinstance(value, MISSING_ERRORS)])
        if paths == [self._strip_protocol(path)]:
            return raise_first_error(values)[0]
        results = {name: value for name, value in zip(paths, values)
                   if not (recursive and isinstance(value, IsADirectoryError))}
        if on_error == "raise":
            raise_first_error(list(results.values()))
        return {name: value for name, value in results.items()
                if on_error == "return" or not isinstance(value, OSError)}

    def pipe_file(self, path: Path, value: ReadableBuffer, mode: str = "overwrite", **options: Any) -> None:
        self.pipe({path: value}, mode=mode)

    def pipe(self, path: Path | Mapping[AnyPath, ReadableBuffer], value: ReadableBuffer | None = None,
             mode: str = "overwrite", **options: Any) -> None:
        """Stores each file atomically and durably. With mode "create", an existing file is an error."""
        if not isinstance(path, Mapping):
            if value is None:
                raise TypeError("value is required with a single path")
            return self.pipe({path: value}, mode=mode)
        with self.transaction.track_call() as files:
            if files is not None:
                file_mode = "xb" if mode == "create" else "wb"
                for name, data in path.items():
                    with _discard_on_error(self._open_unnamed(files, name, file_mode)) as file:
                        file.write(data)
                return
        flags = self._create_flags | (_binding.EXCLUSIVE if mode == "create" else 0)
        raise_first_error(self._execute_requests(
            Request(_binding.PUT, self._encode_path(name), flags, 0, 0, data) for name, data in path.items()))

    def copy(self, path1: Any, path2: Any, recursive: bool = False, *arguments: Any, **options: Any) -> None:
        visitor = PairVisitor(self, self, path1, path2, self.cp_file)
        if recursive and "raise" in (*arguments, options.get("on_error")):
            visitor.check_sources_exist()
        visitor.run_copy(recursive, *arguments, **options)

    def cp_file(self, path1: Path, path2: Path, **options: Any) -> None:
        source_info = self.info(path1)
        if source_info["type"] == "directory":
            self.makedirs(path2, exist_ok=True)
            return
        if self.exists(path2) and self.info(path2)["ino"] == source_info["ino"]:
            raise shutil.SameFileError(f"{path1} and {path2} are the same file")
        with self.transaction.track_call() as files:
            if files is not None:
                with _discard_on_error(self._open_unnamed(files, path2, "wb")) as destination, destination:
                    self.get_file(path1, destination)
            else:
                self._store_copy(_binding.COPY, self._encode_path(path1), path2, self._create_flags)

    def _store_copy(self, operation: int, source: bytes, destination: Path, flags: int) -> None:
        request = Request(operation, source, flags, new_path=self._encode_path(destination))
        raise_first_error(self._execute_requests([request]))

    def write_text(self, path: Path, value: str, encoding: str | None = None, errors: str | None = None,
                   newline: str | None = None, **options: Any) -> Any:
        options.update(encoding=encoding, errors=errors, newline=newline)
        with self.transaction.track_call() as files:
            if files is None or options.get("autocommit"):
                return super().write_text(path, value, **{"autocommit": True, **options})
            with _discard_on_error(self._open_unnamed(files, path, "w", **options)) as file, file:
                return file.write(value)

    def put_file(self, lpath: Path, rpath: Path, callback: Any = None, mode: str = "overwrite",
                 **options: Any) -> None:
        """Stores a local file of any size as `pipe` does."""
        if os.path.isdir(lpath):
            return self.makedirs(rpath, exist_ok=True)
        size = os.path.getsize(lpath)
        callback = Callback.as_callback(callback)
        callback.set_size(size)
        with self.transaction.track_call() as files:
            if files is not None:
                file_mode = "xb" if mode == "create" else "wb"
                with (open(lpath, "rb") as source,
                      _discard_on_error(self._open_unnamed(files, rpath, file_mode)) as file, file):
                    shutil.copyfileobj(source, file, local_transfer.COPY_BUFFER_BYTES)
            else:
                flags = _binding.CREATE_PARENTS | (_binding.EXCLUSIVE if mode == "create" else 0)
                self._store_copy(_binding.UPLOAD, os.fsencode(lpath), rpath, flags)
        callback.relative_update(size)

    def get_file(self, rpath: Path, lpath: Any = None, callback: Any = None, outfile: Any = None,
                 **options: Any) -> None:
        """Copies one version to a file object, or to a local path that a failed read leaves alone."""
        local_transfer.download_file(self, self._strip_protocol(rpath), lpath if outfile is None else outfile,
                                     Callback.as_callback(callback))

    def put(self, lpath: Any, rpath: Any, recursive: bool = False, callback: Any = None,
            **options: Any) -> None:
        """Copies local files into the store, the small ones in batches."""
        local_transfer.upload_files(self, lpath, rpath, recursive, callback, options)

    def get(self, rpath: Any, lpath: Any, recursive: bool = False, callback: Any = None,
            **options: Any) -> None:
        """Copies files out of the store, the small ones in batches."""
        local_transfer.download_files(self, rpath, lpath, recursive, callback, options)


@contextlib.contextmanager
def _discard_on_error(file: LayeredFile) -> Iterator[Any]:
    """Yields the top layer. The transaction does not commit `file` if its caller handles an exception."""
    try:
        yield file.layers[-1]
    except BaseException:
        with contextlib.suppress(OSError):
            file.discard()
        raise


def _drop_descendants(paths: list[str]) -> list[str]:
    kept: list[str] = []
    for path in sorted(paths, key=lambda path: path.split("/")):
        if not kept or not path.startswith(kept[-1] + "/"):
            kept.append(path)
    return kept
