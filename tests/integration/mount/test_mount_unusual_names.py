"""Names with one hash, and the calls of a 32-bit program."""

import ctypes
import os
import platform
import struct
from pathlib import Path

import pytest
from mount_support import Directories, libc, open_descriptor, run_program

# XXH3 ignores bytes 8 to 15 of a 32-byte name whose first 8 bytes equal this word plus its seed.
XXH3_SECRET_WORD = 0xBE4BA423396CFEB8
# symlink("run", "run/latest"). On x86-64, 83 is the number of mkdir.
I386_SOURCE = b"""
void _start(void) {
  int result;
  __asm__ volatile("int $0x80" : "=a"(result) : "a"(83), "b"("run"), "c"("run/latest") : "memory");
  __asm__ volatile("int $0x80" : : "a"(1), "b"(-result));
}
"""


def list_names(directory: Path, buffer_size: int) -> list[bytes]:
    buffer = ctypes.create_string_buffer(buffer_size)
    names = []
    with open_descriptor(directory, os.O_RDONLY) as descriptor:
        while (size := libc.getdents64(descriptor, buffer, buffer_size)) > 0:
            offset = 0
            while offset < size:
                names.append(buffer.raw[offset + 19:].partition(b"\0")[0])
                offset += struct.unpack_from("H", buffer, offset + 16)[0]
    return names


def test_listing_has_all_names_with_one_hash(directories: Directories) -> None:
    prefix, index = b"/", 0
    while b"/" in prefix or b"\0" in prefix:
        directory = directories[0] / str(index := index + 1)
        directory.mkdir()
        prefix = ((XXH3_SECRET_WORD + directory.stat().st_ino) % 2**64).to_bytes(8, "little")
    names = [prefix + b"%08d" % index + b"x" * 16 for index in range(150)] + [b"a", b"b", b"c"]
    for name in names:
        (directory / os.fsdecode(name)).touch()
    for buffer_size in (64, 1000, 8192):
        assert sorted(list_names(directory, buffer_size)) == sorted([b".", b"..", *names])


@pytest.mark.skipif(platform.machine() != "x86_64", reason="the program is for x86")
def test_32_bit_program_makes_a_symbolic_link(directories: Directories, tmp_path: Path) -> None:
    program_path = tmp_path / "make_symlink"
    run_program("clang-19", "-m32", "-static", "-nostdlib", "-fno-pic", "-xc", "-", "-o", program_path,
                input=I386_SOURCE)
    (directories[1] / "job/run").mkdir(parents=True)
    run_program(program_path, cwd=directories[0] / "job")
    assert os.readlink(directories[1] / "job/run/latest") == "run"
