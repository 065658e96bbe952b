"""The zns backend on QEMU's NVMe device, which forgets its zones at power-off and completes appends in order."""

import re

from support.process import BINARY
from support.zns_guest import SCRIPT_DIRECTORY, Namespace, run_in_guest


def test_drive_contract_holds_with_both_block_sizes(tmp_path):
    namespaces = [Namespace(size, zone_count=20, zone_capacity_mib=1, zone_stride_mib=2) for size in (512, 4096)]
    output = run_in_guest(tmp_path, namespaces, [BINARY.with_name("zns_drive_test")])
    assert "Zns/DriveContractTest." in output


def test_cluster_keeps_verified_data_through_gc_and_killed_targets(tmp_path):
    namespaces = [Namespace(size, zone_count=96, zone_capacity_mib=1, zone_stride_mib=2) for size in (512, 4096) * 2]
    output = run_in_guest(tmp_path, namespaces, [SCRIPT_DIRECTORY / "run_cluster.sh", BINARY, "etcd"])
    copied_bytes = re.findall(r'^zonestore_drive_written_bytes_total\{kind="survivor".*\} (\S+)', output, re.MULTILINE)
    assert len(copied_bytes) == len(namespaces)
    assert all(float(byte_count) > 0 for byte_count in copied_bytes)
