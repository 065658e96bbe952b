"""Vehicles append beyond their customer's quota while gateways are killed and paused."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

from botocore.exceptions import BotoCoreError, ClientError
from support.faults import crash_nodes, list_names, pause_nodes, wait_until_ranges_leave
from support.operations import connect_client
from support.process import wait_until
from support.s3 import KIB, MIB, append_object

MAX_BYTES = 30 * MIB
ALLOWANCE_BYTES = MIB
CHUNK = bytes(16 * KIB)
VEHICLE_COUNT = 8


def test_overshoot_is_bounded_and_usage_is_exact(start_cluster, record_property):
    cluster = start_cluster(gateways=3, targets=3, drives=1, drive_size="768MiB", backend="memory")
    clients = [connect_client(cluster, index, attempt_count=1) for index in range(3)]
    clients[0].create_bucket(Bucket="trips")
    cluster.run_command("quota", "set", "trips", "--prefix", "customer/", "--max-bytes", MAX_BYTES)
    sizes = [0] * VEHICLE_COUNT
    refused_vehicles = set()
    is_finished = threading.Event()

    # A vehicle ends only after a refusal, so that its last append has a known outcome.
    def drive_vehicle(index):
        for attempt in range(index, 10**6):
            try:
                append_object(clients[attempt % 3], "trips", f"customer/{index}", sizes[index], CHUNK)
                sizes[index] += len(CHUNK)
            except ClientError as error:
                assert error.response["Error"]["Code"] in ("QuotaExceeded", "SlowDown"), error
                if error.response["Error"]["Code"] == "QuotaExceeded":
                    refused_vehicles.add(index)
                    if is_finished.is_set():
                        return
                time.sleep(0.01)
            except BotoCoreError:
                assert not is_finished.is_set()

    with ThreadPoolExecutor(VEHICLE_COUNT) as executor:
        vehicles = [executor.submit(drive_vehicle, index) for index in range(VEHICLE_COUNT)]
        try:
            faults = (crash_nodes, pause_nodes, crash_nodes)
            for gateway, inject_fault, level in zip(list_names(cluster, "gateway"), faults, (0.5, 0.9, 1), strict=True):
                wait_until(lambda level=level: sum(sizes) >= level * MAX_BYTES, f"{level:.0%} of the quota is used")
                with inject_fault(cluster, [gateway]):
                    wait_until_ranges_leave(cluster, gateway)
            wait_until(lambda: len(refused_vehicles) == VEHICLE_COUNT, "each vehicle is refused")
        finally:
            is_finished.set()
        for vehicle in vehicles:
            vehicle.result()

    # Each split and each change of an owner raises the epoch of a present range.
    allowance_count = sum(row["epoch"] for row in cluster.get_status()["ranges"])
    record_property("overshoot_bytes", sum(sizes) - MAX_BYTES)
    assert MAX_BYTES <= sum(sizes) <= MAX_BYTES + allowance_count * ALLOWANCE_BYTES
    usage = cluster.run_json_command("usage", "trips", "--prefix", "customer/")
    assert (usage["bytes"], usage["object_count"]) == (sum(sizes), VEHICLE_COUNT)
