"""Runs commands and polls for conditions."""

import contextlib
import os
import subprocess
import time
from collections.abc import Callable, Iterator, Mapping
from pathlib import Path

REPOSITORY_ROOT = Path(__file__).resolve().parents[2]
BINARY = Path(os.environ.get("ZONESTORE_BINARY", REPOSITORY_ROOT / "build/release/bin/zonestore")).resolve()
GENERATOR = Path(os.environ.get("ZONESTORE_GENERATOR", BINARY))


def run_command(*arguments: object, environment: Mapping[str, str] | None = None, timeout_s: float = 300) -> str:
    """Returns the command's stdout. Raises AssertionError with its output if it fails."""
    command = [str(argument) for argument in arguments]
    result = subprocess.run(command, env=environment, capture_output=True, text=True, timeout=timeout_s, check=False)
    if result.returncode != 0:
        raise AssertionError(f"{command} exited with status {result.returncode}\n{result.stdout}\n{result.stderr}")
    return result.stdout


def run_failing_command(*arguments: object, environment: Mapping[str, str] | None = None) -> str:
    """Returns the stderr of a command that must fail without crashing."""
    command = [str(argument) for argument in arguments]
    result = subprocess.run(command, env=environment, capture_output=True, text=True, timeout=120, check=False)
    assert result.returncode > 0, f"{command} exited with status {result.returncode}\n{result.stdout}\n{result.stderr}"
    return result.stderr


@contextlib.contextmanager
def run_daemon(log_path: Path, *arguments: object) -> Iterator[subprocess.Popen[bytes]]:
    """Runs a process with its output in `log_path`, and kills it at the end."""
    with log_path.open("a") as log, subprocess.Popen(list(map(str, arguments)), stdout=log, stderr=log) as process:
        try:
            yield process
        finally:
            process.kill()


def wait_until(predicate: Callable[[], object], description: str, timeout_s: float = 60) -> None:
    deadline = time.monotonic() + timeout_s
    while not predicate():
        if time.monotonic() > deadline:
            raise TimeoutError(f"timeout_s={timeout_s} elapsed while waiting until {description}")
        time.sleep(0.05)


def supports_thread_ports() -> bool:
    """Version 0.3.0 refuses a configuration with s3_thread_port."""
    return "--s3-thread-port" in run_command(BINARY, "gateway", "--help")
