"""A damaged drive file costs at most its own drive."""

import contextlib
import fcntl
import os
import signal
import time
from pathlib import Path

from support import faults
from support.operations import list_problem_codes
from support.process import wait_until
from support.s3 import KIB, create_client, read_object

PAGE_SIZE = 4 * KIB


def overwrite_page(path, offset):
    with path.open("r+b") as file:
        file.seek(offset)
        file.write(bytes(PAGE_SIZE))


def has_header_copy(path):
    with path.open("rb") as file:
        header = file.read(PAGE_SIZE)
        file.seek(-PAGE_SIZE, os.SEEK_END)
        return file.read() == header


def start_with_object(start_cluster, drive_count):
    """Returns the cluster, a client, the object's body, and the first drive file of each target."""
    cluster = start_cluster(gateways=1, targets=3, drives=drive_count, drive_size="64MiB", zone_size="1MiB")
    s3 = create_client(cluster.endpoints[0], cluster.credentials)
    body = os.urandom(64 * KIB)
    s3.create_bucket(Bucket="fleet")
    s3.put_object(Bucket="fleet", Key="trip", Body=body)
    paths = {node["name"]: min(Path(node["data_directory"]).glob("drive*")) for node in cluster.list_nodes("target")}
    return cluster, s3, body, paths


def test_all_targets_survive_damage_to_their_header_and_zone_table(start_cluster):
    cluster, s3, body, paths = start_with_object(start_cluster, drive_count=1)
    wait_until(lambda: all(map(has_header_copy, paths.values())), "each drive file has a copy of its header")
    with faults.crash_nodes(cluster, list(paths)):
        for path in paths.values():
            overwrite_page(path, 0)
            overwrite_page(path, PAGE_SIZE)
    faults.wait_until_healthy(cluster)
    assert read_object(s3, "fleet", "trip") == body
    s3.put_object(Bucket="fleet", Key="new-trip", Body=body)
    wait_until(lambda: all(map(has_header_copy, paths.values())), "the headers are repaired")


def verify_only_first_drive_failed(cluster, s3, body):
    def list_drive_states():
        node = next(node for node in cluster.get_status()["nodes"] if node["name"] == "target-0")
        return [drive["state"] for drive in node["drives"]]

    wait_until(lambda: list_drive_states() == ["failed", "healthy"], "the status shows one failed drive")
    s3.put_object(Bucket="fleet", Key="new-trip", Body=body)  # It needs all three targets.
    assert read_object(s3, "fleet", "trip") == body


def test_target_serves_its_other_drive_if_one_cannot_be_opened(start_cluster):
    cluster, s3, body, paths = start_with_object(start_cluster, drive_count=2)
    with faults.crash_nodes(cluster, ["target-0"]):
        paths["target-0"].write_bytes(b"other data")
    verify_only_first_drive_failed(cluster, s3, body)
    assert paths["target-0"].read_bytes() == b"other data"


def test_target_serves_its_other_drive_if_opening_one_hangs(start_cluster):
    cluster, s3, body, paths = start_with_object(start_cluster, drive_count=2)
    with paths["target-0"].open("rb") as file:

        def try_acquire_lease():
            """A lease blocks another process's open() for fs.lease-break-time, which is 45 s."""
            with contextlib.suppress(BlockingIOError):  # The kernel closes the files of an io_uring asynchronously.
                return fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_RDLCK) == 0

        with faults.crash_nodes(cluster, ["target-0"]):
            fcntl.fcntl(file, fcntl.F_SETSIG, signal.SIGURG)  # Unlike SIGIO, it is ignored by default.
            wait_until(try_acquire_lease, "the drive file has a lease")
        verify_only_first_drive_failed(cluster, s3, body)
    faults.kill_nodes(cluster, ["target-0"])
    cluster.start_node("target-0")
    faults.wait_until_healthy(cluster)


def unmount_first_disks(cluster, paths):
    """Moves each of `paths` into a directory, and renames that. Returns the directories' configured paths."""
    for name, path in paths.items():
        path.with_name("unmounted").mkdir()
        path.rename(path.with_name("unmounted") / "drive")
        config_path = cluster.directory / "config" / f"{name}.toml"
        config_path.write_text(config_path.read_text().replace(str(path), str(path.with_name("disk") / "drive")))
    return [path.with_name("disk") for path in paths.values()]


def test_disks_that_are_mounted_after_their_targets_have_started_are_opened(start_cluster):
    cluster, s3, body, paths = start_with_object(start_cluster, drive_count=2)
    for index in range(40):
        s3.put_object(Bucket="fleet", Key=f"trip-{index}", Body=body)
    with faults.crash_nodes(cluster, list(paths)):
        directories = unmount_first_disks(cluster, paths)
    wait_until(lambda: "drive_failed" in list_problem_codes(cluster), "the targets serve without those drives")
    for directory in directories:
        directory.with_name("unmounted").rename(directory)
    faults.wait_until_healthy(cluster)
    assert all(read_object(s3, "fleet", f"trip-{index}") == body for index in range(40))


def test_drive_file_is_not_opened_before_its_copy_is_complete(start_cluster):
    cluster, s3, body, paths = start_with_object(start_cluster, drive_count=2)
    with faults.crash_nodes(cluster, ["target-0"]):
        [directory] = unmount_first_disks(cluster, {"target-0": paths["target-0"]})
    verify_only_first_drive_failed(cluster, s3, body)
    content = (directory.with_name("unmounted") / "drive").read_bytes()
    directory.mkdir()
    time.sleep(1.5)
    with (directory / "drive").open("xb", buffering=0) as file:
        file.write(content[: len(content) // 2])
        time.sleep(1.5)
        assert os.fstat(file.fileno()).st_size == len(content) // 2  # Opening it would allocate the remainder.
        file.write(content[len(content) // 2 :])
    faults.wait_until_healthy(cluster)
    assert read_object(s3, "fleet", "trip") == body
