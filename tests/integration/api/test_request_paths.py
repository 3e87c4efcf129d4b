"""Paths of the C API's requests that the fsspec methods would normalize."""

import os

import pytest
from api_environment import connect_file_system, ridgefs


@pytest.mark.parametrize("operation, name, new_name, expected_names", [
    ("REMOVE", "file/", "", None),
    ("REMOVE", "link/", "", None),
    ("RENAME", "file/", "new", None),
    ("RENAME", "link", "file/", None),
    ("RENAME", "directory/", "new/", {"file", "link", "new"}),
])
def test_trailing_slash_requires_a_directory(shared_cluster, shared_mounts, store_directory, operation, name,
                                             new_name, expected_names):
    directory = shared_mounts[0] / store_directory[1:]
    (directory / "file").touch()
    (directory / "directory").mkdir()
    (directory / "link").symlink_to("directory")
    request = ridgefs.connection.Request(getattr(ridgefs._binding, operation),
                                         f"{store_directory}/{name}".encode(),
                                         new_path=f"{store_directory}/{new_name}".encode())
    [result] = ridgefs.connection.execute_requests(connect_file_system(shared_cluster).settings, [request])
    assert isinstance(result, NotADirectoryError) == (expected_names is None)
    assert set(os.listdir(directory)) == (expected_names or {"file", "link", "directory"})
