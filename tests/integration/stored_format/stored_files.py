"""Usage: stored_files.py DIRECTORY. Prints the attributes and checksums of a tree as JSON."""

import hashlib
import json
import os
import stat
import sys
from pathlib import Path


def describe_file(path: Path) -> dict[str, object]:
    status = path.lstat()
    description = {name: getattr(status, f"st_{name}")
                   for name in ("ino", "mode", "uid", "gid", "nlink", "size", "mtime_ns")}
    if stat.S_ISLNK(status.st_mode):
        description["target"] = os.readlink(path)
    if stat.S_ISREG(status.st_mode):
        description["sha256"] = hashlib.sha256(path.read_bytes()).hexdigest()
        description["xattrs"] = {name: os.getxattr(path, name).hex() for name in os.listxattr(path)}
    return description


def describe_tree(directory: Path) -> dict[str, object]:
    return {str(path.relative_to(directory)): describe_file(path) for path in directory.rglob("*")}


if __name__ == "__main__":
    print(json.dumps(describe_tree(Path(sys.argv[1])), indent=1))
