"""Runs commands and polls for conditions."""

import os
import subprocess
import time
from collections.abc import Callable, Mapping
from pathlib import Path

REPOSITORY_ROOT = Path(__file__).resolve().parents[2]
BINARY = Path(os.environ.get("ZONESTORE_BINARY", REPOSITORY_ROOT / "build/release/bin/zonestore")).resolve()


def run_command(*arguments: object, environment: Mapping[str, str] | None = None, timeout_s: float = 300) -> str:
    """Returns the command's stdout. Raises AssertionError with its output if it fails."""
    command = [str(argument) for argument in arguments]
    result = subprocess.run(command, env=environment, capture_output=True, text=True, timeout=timeout_s, check=False)
    if result.returncode != 0:
        raise AssertionError(f"{command} exited with status {result.returncode}\n{result.stdout}\n{result.stderr}")
    return result.stdout


def wait_until(predicate: Callable[[], object], description: str, timeout_s: float = 60) -> None:
    deadline = time.monotonic() + timeout_s
    while not predicate():
        if time.monotonic() > deadline:
            raise TimeoutError(f"timeout_s={timeout_s} elapsed while waiting until {description}")
        time.sleep(0.05)
