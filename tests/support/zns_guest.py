"""Runs a shell script in a QEMU guest that has NVMe zoned namespaces and no network."""

import re
import shutil
import subprocess
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

from support.process import REPOSITORY_ROOT, run_command

KERNEL = REPOSITORY_ROOT / "build/guest/vmlinuz"
SCRIPT_DIRECTORY = REPOSITORY_ROOT / "tests/zns"


@dataclass(frozen=True)
class Namespace:
    block_size: int
    zone_count: int
    zone_capacity_mib: int
    zone_stride_mib: int


def install_program(program: Path | str, root_directory: Path) -> None:
    path = shutil.which(program)
    assert path, f"program={program} is not installed"
    shutil.copy(path, root_directory / "bin")
    # ldd fails for a static program.
    libraries = subprocess.run(["ldd", path], capture_output=True, text=True, check=False).stdout
    for library in re.findall(r"\s/(\S+)", libraries):
        (root_directory / library).parent.mkdir(parents=True, exist_ok=True)
        shutil.copy(f"/{library}", root_directory / library)


def build_initramfs(output_path: Path, programs: Sequence[Path | str]) -> None:
    root_directory = output_path.with_suffix("")
    (root_directory / "bin").mkdir(parents=True)
    for program in ["busybox", *programs]:
        install_program(program, root_directory)
    shutil.copy(SCRIPT_DIRECTORY / "init.sh", root_directory / "init")
    with output_path.open("wb") as archive:
        subprocess.run("find . | busybox cpio -o -H newc", shell=True, cwd=root_directory, stdout=archive, check=True)
    shutil.rmtree(root_directory)


def create_namespace(image_path: Path, index: int, namespace: Namespace) -> list[str]:
    """Returns QEMU's options for a controller that transfers at most 256 KiB and appends at most 128 KiB."""
    with image_path.open("wb") as image:
        image.truncate(namespace.zone_count * namespace.zone_stride_mib << 20)
    properties = (
        f"logical_block_size={namespace.block_size},physical_block_size={namespace.block_size},zoned=on,"
        f"zoned.zone_size={namespace.zone_stride_mib}M,zoned.zone_capacity={namespace.zone_capacity_mib}M,"
        "zoned.max_open=14,zoned.max_active=14"
    )
    return [
        *("-device", f"nvme,id=nvme{index},serial=zns-test-{index},mdts=6,zoned.zasl=5"),
        *("-drive", f"file={image_path},id=image{index},format=raw,if=none,discard=unmap,cache=unsafe"),
        *("-device", f"nvme-ns,bus=nvme{index},drive=image{index},{properties}"),
    ]


def run_in_guest(scratch_directory: Path, namespaces: Sequence[Namespace], programs: Sequence[Path | str]) -> str:
    """Runs the first of `programs`, which must succeed, and returns its output. Namespace N is /dev/zns-test-N."""
    initramfs = scratch_directory / "initramfs.img"
    build_initramfs(initramfs, programs)
    kernel_options = f"console=ttyS0 quiet panic=-1 mitigations=off -- {len(namespaces)} {Path(programs[0]).name}"
    command = ["qemu-system-x86_64", "-accel", "tcg", "-machine", "q35", "-cpu", "max", "-smp", "4", "-m", "3072"]
    command += ["-nodefaults", "-nic", "none", "-display", "none", "-no-reboot"]
    command += ["-serial", f"file:{scratch_directory}/console.log"]
    command += ["-kernel", str(KERNEL), "-initrd", str(initramfs), "-append", kernel_options]
    for index, namespace in enumerate(namespaces):
        command += create_namespace(scratch_directory / f"namespace-{index}.img", index, namespace)
    run_command(*command, timeout_s=840)
    for image in scratch_directory.glob("*.img"):
        image.unlink()
    output = (scratch_directory / "console.log").read_text(errors="replace")
    assert "guest_exit_status=0" in output, output[-20000:]
    return output
