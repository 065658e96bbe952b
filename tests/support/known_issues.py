"""The one way to mark a test of a bug that is not fixed."""

import pytest

from support.process import REPOSITORY_ROOT


def expect_failure(error_type: type[BaseException], bug_name: str) -> pytest.MarkDecorator:
    """The test must raise `error_type`, so it fails once the bug in journal/bugs/`bug_name`.md is fixed."""
    journal_path = f"journal/bugs/{bug_name}.md"
    assert (REPOSITORY_ROOT / journal_path).exists(), f"{journal_path} does not exist"
    return pytest.mark.xfail(strict=True, raises=error_type, reason=journal_path)
