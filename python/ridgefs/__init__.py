"""Access to a RidgeFS file store without a mount, as the fsspec file system of ``ridge://`` URLs."""

from ridgefs._binding import VERSION
from ridgefs.connection import ConnectError
from ridgefs.errors import ReadError, propagate_errors_through_wrappers
from ridgefs.file import RawFile, protect_block_caches_of_references
from ridgefs.file_system import RidgeFileSystem

propagate_errors_through_wrappers()
protect_block_caches_of_references()

__version__ = VERSION
__all__ = ["ConnectError", "RawFile", "ReadError", "RidgeFileSystem"]
