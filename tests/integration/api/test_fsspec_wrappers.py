"""Failed reads below the wrappers of fsspec."""

import io
import zipfile

import pytest

from api_environment import fsspec
from known_issues import mark_known_issue


@mark_known_issue("the `cat` of fsspec's zip wrapper drops every error")
def test_failed_read_in_an_archive_is_not_absence(start_cluster):
    cluster = start_cluster(storage_count=1, has_trash=True)
    archive = io.BytesIO()
    with zipfile.ZipFile(archive, "w") as file:
        for name in ("a", "b"):
            file.writestr(name, b"contents")
    cluster.write_file("/a.zip", archive.getvalue())
    options = {"config": str(cluster.config_path), "unavailable_timeout_s": 0.1, "cache_bytes": 0}
    chunks = fsspec.get_mapper("zip://::ridge:///a.zip", ridge=options)
    cluster.run_local("kill", "storage-0")
    with pytest.raises(Exception, match="a.zip"):
        chunks.getitems(["a", "b"], on_error="omit")
