"""A lifecycle rule and the file that a transaction is replacing."""

import pytest

from api_environment import connect_file_system
from harness import wait_until
from known_issues import check_outcome, mark_known_issue


@pytest.mark.slow
@mark_known_issue("an open for writing in a transaction is no use of the existing file")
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
    check_outcome(has_model, True)
