"""A failed save that only a finalizer sees flags its file."""

import errno
import gc
import os

import pytest

from api_environment import connect_file_system


@pytest.mark.parametrize("options", [
    {"mode": "wb"}, {"mode": "wb", "block_size": 0}, {"mode": "w"}, {"mode": "w", "compression": "gzip"},
    *({"mode": "wb", "compression": name} for name in ("gzip", "bz2", "xz", "zip"))], ids=str)
def test_failure_is_flagged_unless_close_raises_it(start_cluster, options):
    cluster = start_cluster(storage_count=2)
    cluster.run("mkdir", "ridge:/limited")
    cluster.run("quota", "set", "ridge:/limited", "--bytes", "64K")
    fs = connect_file_system(cluster, skip_instance_cache=True)
    data = os.urandom(500_000) if options["mode"] == "wb" else os.urandom(250_000).hex()
    with pytest.raises(OSError) as raised, fs.open("/limited/closed", **options) as file:
        file.write(data)
    assert raised.value.errno == errno.EDQUOT
    fs.open("/limited/finalized", **options).write(data)
    gc.collect()
    assert [row["path"] for row in cluster.run_json("lost", "list", exit_code=None)] == ["/limited/finalized"]
