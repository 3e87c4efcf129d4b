"""Marks the tests of the README's known issues, and of the limits in docs/limits.md."""

import pytest


def mark_known_issue(description: str, is_deterministic: bool = True) -> pytest.MarkDecorator:
    """Expects only the failure of `check_outcome` or `pytest.raises`, so a setup error fails the test."""
    return pytest.mark.xfail(reason=f"Known issue: {description}", raises=pytest.fail.Exception,
                             strict=is_deterministic)


def check_outcome(actual: object, expected: object) -> None:
    if actual != expected:
        pytest.fail(f"the result is {actual!r}, expected {expected!r}")
