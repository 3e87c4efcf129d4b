import subprocess
from pathlib import Path

from harness import COMMAND_TIMEOUT_S, RIDGE, SOURCE_DIRECTORY, make_environment


def test_demo_passes_and_cleans_up(tmp_path: Path) -> None:
    output = subprocess.check_output(
        [SOURCE_DIRECTORY / "scripts/demo", RIDGE],
        text=True,
        timeout=COMMAND_TIMEOUT_S,
        env={**make_environment(None), "TMPDIR": str(tmp_path)},
    )
    assert "of 2032 files, 2032 unprotected" in output
    assert "all 2032 files are identical" in output
    assert output.count("all 2032 files are protected") == 2
    assert not list(tmp_path.iterdir())
