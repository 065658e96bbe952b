"""The zns backend on QEMU's NVMe device, which forgets its zones at power-off and completes appends in order."""

import re

import pytest
from support.process import BINARY
from support.zns_guest import SCRIPT_DIRECTORY, Namespace, run_in_guest


def test_drive_contract_holds_with_both_block_sizes(tmp_path):
    namespaces = [Namespace(size, zone_count=20, zone_capacity_mib=1, zone_stride_mib=2) for size in (512, 4096)]
    output = run_in_guest(tmp_path, namespaces, [BINARY.with_name("zns_drive_test")])
    assert "Zns/DriveContractTest." in output


@pytest.mark.parametrize("is_coded", [False, True])
def test_cluster_keeps_verified_data_through_gc_and_killed_targets(tmp_path, is_coded):
    block_sizes = (512, 4096) * (3 if is_coded else 2)
    zone_count = 384 // len(block_sizes)
    namespaces = [Namespace(size, zone_count, zone_capacity_mib=1, zone_stride_mib=2) for size in block_sizes]
    output = run_in_guest(tmp_path, namespaces, [SCRIPT_DIRECTORY / "run_cluster.sh", BINARY, "etcd"])
    copied_bytes = re.findall(r'^zonestore_drive_written_bytes_total\{kind="survivor".*\} (\S+)', output, re.MULTILINE)
    assert len(copied_bytes) == len(namespaces)
    assert all(float(byte_count) > 0 for byte_count in copied_bytes)
    (coded_bytes,) = re.findall(r'"coded_user_bytes": *(\d+)', output)
    assert (int(coded_bytes) > 28 << 20) == is_coded
