#!/usr/bin/env python3
"""Applies each patch in this directory to a copy of the source, and searches for a seed that detects the bug.

A seed counts only if its violation matches the patch's `Expected:` pattern and it passes without the patch.
"""

import argparse
import os
import queue
import re
import shutil
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

PATCH_DIRECTORY = Path(__file__).resolve().parent
REPOSITORY = PATCH_DIRECTORY.parents[2]
SEEDS_PER_BATCH = 10


@dataclass(frozen=True)
class PlantedBug:
    patch_path: Path
    expected_pattern: str
    simulator_options: list[str]


def load_bug(patch_path: Path) -> PlantedBug:
    text = patch_path.read_text()
    if re.search(r"^@@ -\d+,0 ", text, re.MULTILINE):
        sys.exit(f"{patch_path} has a hunk without a '-' line, which applies even after the source has moved")
    fields = dict(re.findall(r"^(Expected|Options): (.*)$", text, re.MULTILINE))
    return PlantedBug(patch_path, fields["Expected"], fields.get("Options", "").split())


def apply_patch(bug: PlantedBug, source_directory: Path, *options: str) -> None:
    command = ["patch", "--strip=1", "--force", "--silent", f"--input={bug.patch_path}", *options]
    if subprocess.run(command, cwd=source_directory, check=False).returncode != 0:
        sys.exit(f"{bug.patch_path} no longer applies: update its '-' and '+' lines to match the source")


class BuildError(Exception):
    """The argument is the output of the failed command."""


def build_simulator(source_directory: Path, job_count: int, cmake_options: list[str]) -> Path:
    # With these settings, ccache shares object files between the copies.
    environment = os.environ | {"CCACHE_BASEDIR": str(source_directory), "CCACHE_NOHASHDIR": "1"}
    configure_arguments = ["-S.", "-DZONESTORE_PROFILE=off", *cmake_options]
    build_arguments = ["--build", "--target=zonestore_simulator", f"--parallel={job_count}"]
    is_configured = (source_directory / "build").exists()
    for arguments in [build_arguments] if is_configured else [configure_arguments, build_arguments]:
        command = ["cmake", *arguments, "--preset=release"]
        result = subprocess.run(command, cwd=source_directory, env=environment, capture_output=True, text=True)
        if result.returncode != 0:
            raise BuildError(re.sub(r"(?m)^\[\d+/\d+\] .*\n", "", result.stdout) + result.stderr)
    return source_directory / "build/release/bin/zonestore_simulator"


def run_seeds(simulator: Path, bug: PlantedBug, first_seed: int, seed_count: int) -> subprocess.CompletedProcess[str]:
    command = [str(simulator), *bug.simulator_options, "--jobs=1", f"--seeds={first_seed}:{seed_count}"]
    return subprocess.run(command, capture_output=True, text=True, errors="replace")


def find_detecting_seed(bug: PlantedBug, patched: Path, unpatched: Path, seed_limit: int) -> tuple[int, str] | None:
    """Returns the first seed that detects the bug, and the first line of its violation."""
    for first_seed in range(1, seed_limit + 1, SEEDS_PER_BATCH):
        output = run_seeds(patched, bug, first_seed, SEEDS_PER_BATCH).stdout
        for seed, violation in re.findall(r"^seed=(\d+) FAILED at [^:]*: (.*)$", output, re.MULTILINE):
            if re.search(bug.expected_pattern, violation) and run_seeds(unpatched, bug, int(seed), 1).returncode == 0:
                return int(seed), violation
    return None


def detect_bugs(bugs: list[PlantedBug], scratch_directory: Path, arguments: argparse.Namespace) -> int:
    """Prints one table row per bug, and returns the number of detected bugs."""
    ignore_outputs = shutil.ignore_patterns("build", ".git", "node_modules")
    unpatched_source = shutil.copytree(REPOSITORY, scratch_directory / "unpatched", ignore=ignore_outputs)
    unpatched = build_simulator(unpatched_source, arguments.jobs, arguments.cmake_option)
    # Each job reuses its copy, so only its first build is a full one.
    idle_copies: queue.SimpleQueue[Path] = queue.SimpleQueue()
    for index in range(min(arguments.jobs, len(bugs))):
        idle_copies.put(shutil.copytree(unpatched_source, scratch_directory / f"job-{index}", ignore=ignore_outputs))

    def detect_bug(bug: PlantedBug) -> bool:
        name = bug.patch_path.stem
        source_directory = idle_copies.get()
        apply_patch(bug, source_directory)
        try:
            patched = build_simulator(source_directory, 1, arguments.cmake_option)
            detection, failure = find_detecting_seed(bug, patched, unpatched, arguments.seed_limit), "NOT DETECTED"
        except BuildError as error:
            print(error, file=sys.stderr)
            detection, failure = None, "DOES NOT COMPILE"
        # `patch --reverse` could restore the lines at another match, because the hunks have no context.
        for path in re.findall(r"^\+\+\+ b/(\S+)", bug.patch_path.read_text(), re.MULTILINE):
            shutil.copyfile(unpatched_source / path, source_directory / path)
        idle_copies.put(source_directory)
        seed, violation = detection or ("-", failure)
        print(f"{name:<30} {' '.join(bug.simulator_options):<12} {seed:>5}  {violation:.100}\n", end="", flush=True)
        return detection is not None

    print(f"{'bug':<30} {'options':<12} {'seed':>5}  violation", flush=True)
    with ThreadPoolExecutor(arguments.jobs) as executor:
        return sum(executor.map(detect_bug, bugs))


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("patches", nargs="*", type=Path, help="patch files (default: all)")
    parser.add_argument("--check", action="store_true", help="only check that the patches apply")
    parser.add_argument("--jobs", type=int, default=os.cpu_count(), help="parallel builds and searches")
    parser.add_argument("--seed-limit", type=int, default=10000, help="seeds to try for each bug")
    parser.add_argument("--cmake-option", action="append", default=[], help="passed to CMake; may be repeated")
    arguments = parser.parse_args()
    bugs = [load_bug(path.resolve()) for path in arguments.patches or sorted(PATCH_DIRECTORY.glob("*.patch"))]
    for bug in bugs:
        apply_patch(bug, REPOSITORY, "--dry-run")
    if arguments.check:
        return 0
    with tempfile.TemporaryDirectory(prefix="planted-bugs-") as scratch_directory:
        detected_count = detect_bugs(bugs, Path(scratch_directory), arguments)
    print(f"{detected_count} of {len(bugs)} bugs detected")
    return 0 if detected_count == len(bugs) else 1


if __name__ == "__main__":
    sys.exit(main())
