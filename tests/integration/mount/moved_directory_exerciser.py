"""Makes random calls through open directories that another mount moves, and compares a local directory.

Arguments: the mount, the other mount, the local directory, the seed, and the end time.
It prints one word for each call: "same", or the call and both of its results.
"""

import errno
import functools
import os
import random
import sys
import time
from typing import Callable

OPEN_PATHS = ("a/b", "a/b/c", "b/a", "c")
REMOTE_CALLS = ("remote_rename", "remote_rename", "remote_mkdir", "remote_chown")
CALLS = ("rename", "rename", "stat", "mkdir", "list")
MOUNTED, LOCAL = range(2)
# One of OPEN_PATHS or None for the root, and a path relative to that directory.
Location = tuple[str | None, str]


def list_directories(root: str) -> list[str]:
    return [os.path.relpath(path, root) for path, _, _ in os.walk(root)]


class Exerciser:
    def __init__(self, seed: int, root: str, other_root: str, local_root: str) -> None:
        self.generator = random.Random(seed)
        self.roots, self.remote_roots = (root, local_root), (other_root, local_root)
        for remote_root in self.remote_roots:
            for path in OPEN_PATHS:
                os.makedirs(f"{remote_root}/{path}")
        self.descriptors = {path: [os.open(f"{base}/{path}", os.O_RDONLY) for base in self.roots]
                            for path in OPEN_PATHS}

    def close(self) -> None:
        for descriptors in self.descriptors.values():
            for descriptor in descriptors:
                os.close(descriptor)

    def draw_location(self, must_exist: bool) -> Location:
        key = self.generator.choice([None, None, *OPEN_PATHS])
        base = os.readlink(f"/proc/self/fd/{self.descriptors[key][LOCAL]}") if key else self.roots[LOCAL]
        path = self.generator.choice(list_directories(base))
        if path == "." or not must_exist:
            path = os.path.normpath(f"{path}/{self.generator.choice('abc')}")
        return key, path

    def resolve_location(self, location: Location, side: int) -> tuple[str, int | None]:
        key, path = location
        return (path, self.descriptors[key][side]) if key else (f"{self.roots[side]}/{path}", None)

    def is_open(self, location: Location) -> bool:
        path, descriptor = self.resolve_location(location, LOCAL)
        return os.access(path, os.F_OK, dir_fd=descriptor) and os.stat(path, dir_fd=descriptor).st_ino in [
            os.fstat(descriptors[LOCAL]).st_ino for descriptors in self.descriptors.values()]

    def run_remote_call(self, kind: str, source: str, target: str, owner_id: int, side: int) -> None:
        root = self.remote_roots[side]
        if kind == "remote_rename":
            os.rename(f"{root}/{source}", f"{root}/{target}")
        elif kind == "remote_mkdir":
            os.mkdir(f"{root}/{target}")
        else:
            os.chown(f"{root}/{source}", owner_id, owner_id)

    def run_call(self, kind: str, source: Location, target: Location, side: int) -> str | None:
        path, descriptor = self.resolve_location(source, side)
        if kind == "rename":
            target_path, target_descriptor = self.resolve_location(target, side)
            return os.rename(path, target_path, src_dir_fd=descriptor, dst_dir_fd=target_descriptor)
        if kind == "stat":
            return f"uid{os.stat(path, dir_fd=descriptor).st_uid}"
        if kind == "mkdir":
            return os.mkdir(path, dir_fd=descriptor)
        directory = os.open(path, os.O_RDONLY, dir_fd=descriptor)
        try:
            return f"[{''.join(sorted(os.listdir(directory)))}]"
        finally:
            os.close(directory)

    def draw_call(self, kind: str, owner_id: int) -> Callable[[int], str | None] | None:
        """Returns None instead of a call that would replace an open directory."""
        if kind in CALLS:
            source, target = self.draw_location(kind != "mkdir"), self.draw_location(False)
            if kind == "rename" and self.is_open(target):
                return None
            return functools.partial(self.run_call, kind, source, target)
        paths = list_directories(self.roots[LOCAL])
        source_path = self.generator.choice(paths[1:])
        target_path = os.path.normpath(f"{self.generator.choice(paths)}/{self.generator.choice('abc')}")
        if os.path.exists(f"{self.roots[LOCAL]}/{target_path}"):
            return None
        return functools.partial(self.run_remote_call, kind, source_path, target_path, owner_id)

    def compare_calls(self, end_time: float) -> None:
        for step in range(40):
            kind = self.generator.choice(REMOTE_CALLS + CALLS)
            call = self.draw_call(kind, step)
            if call is None or time.time() > end_time:
                continue
            actual, expected = describe_result(call, MOUNTED), describe_result(call, LOCAL)
            os.write(1, b"same\n" if actual == expected else f"{kind}:{actual}!={expected}\n".encode())
            if actual != expected:
                return


def describe_result(call: Callable[[int], str | None], side: int) -> str:
    try:
        return call(side) or "ok"
    except OSError as error:
        return errno.errorcode[error.errno]


def main() -> None:
    seed, end_time = int(sys.argv[4]), float(sys.argv[5])
    while time.time() < end_time:
        seed += 100
        exerciser = Exerciser(seed, *(f"{root}/{seed}" for root in sys.argv[1:4]))
        exerciser.compare_calls(end_time)
        exerciser.close()


if __name__ == "__main__":
    main()
