"""A lifecycle rule and the file that a transaction is replacing."""

import pytest

from api_environment import connect_file_system
from harness import wait_until


@pytest.mark.slow
def test_file_does_not_expire_while_a_transaction_replaces_it(start_cluster):
    cluster = start_cluster(storage_count=2, has_trash=True)
    fs = connect_file_system(cluster, skip_instance_cache=True)
    cluster.run("mkdir", "ridge:/scratch")
    cluster.write_file("/scratch/model", b"saved")
    with fs.transaction:
        fs.open("/scratch/model", "wb").write(b"new")
        cluster.run("lifecycle", "set", "ridge:/scratch", "--expire-after", "10s")
        for name in ("first", "second"):  # The second expires a whole delay after the model would.
            cluster.write_file(f"/scratch/{name}", b"unused")
            wait_until(lambda: cluster.run("stat", f"ridge:/scratch/{name}", exit_code=None).returncode != 0,
                       f"{name} has expired")
        has_model = cluster.run("stat", "ridge:/scratch/model", exit_code=None).returncode == 0
    assert has_model
