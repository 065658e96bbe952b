"""Network partitions between the processes of a local cluster. They require root.

All nodes use the loopback interface of a private network namespace. Each runs with its own group id, which nftables
copies to the connections that the node opens. The listening port identifies the other end.
"""

import collections
import contextlib
import ctypes
import itertools
import os
import re
from collections.abc import Iterator
from pathlib import Path

from support.cluster import Cluster, run_cluster
from support.faults import kill_nodes, list_names, start_nodes, wait_until_healthy
from support.process import BINARY, run_command

CLONE_NEWNET = 0x40000000
FIRST_GROUP_ID = 61000
CLIENTS = "clients"  # In a list of node names: every process that is not a node.


class PartitionableCluster(Cluster):
    def get_group_id(self, name: str) -> int:
        return 0 if name == CLIENTS else FIRST_GROUP_ID + list_names(self).index(name)

    def start_node(self, name: str) -> None:
        group = ["setpriv", f"--regid={self.get_group_id(name)}", "--keep-groups"]
        run_command(*group, BINARY, "cluster", "start", name, "--dir", self.directory)

    def mark_connections(self) -> None:
        rules = [f"meta skgid {group} ct mark set {group};" for group in map(self.get_group_id, list_names(self))]
        run_command(
            "nft",
            f"""table inet faults {{
                chain marks {{ type filter hook output priority 0; ct direction reply return; {" ".join(rules)} }}
                chain drops {{ type filter hook input priority 0; }}
            }}""",
        )

    @contextlib.contextmanager
    def drop_packets(
        self, sources: list[str], destinations: list[str], *, one_way: bool = False, condition: str = ""
    ) -> Iterator[None]:
        """`condition` is an nftables expression that selects the packets to drop."""
        listeners = re.findall(r":(\d+) .*pid=(\d+),", run_command("ss", "-Hltnp"))
        names = {node["pid"]: node["name"] for node in self.list_nodes()}
        ports = collections.defaultdict(list)
        for port, pid in listeners:
            ports[names.get(int(pid))].append(port)
        group_ids = {name: self.get_group_id(name) for name in {*sources, *destinations}}
        links = set(itertools.product(sources, destinations))
        if not one_way:
            links |= set(itertools.product(destinations, sources))
        connections = {
            "dport": [f"{group_ids[client]} . {port}" for client, server in links for port in ports[server]],
            "sport": [f"{group_ids[client]} . {port}" for server, client in links for port in ports[server]],
        }
        # An argument is limited to 128 KiB, which the links of a large cluster exceed.
        rules_path = Path(self.directory, "partition.nft")
        rules_path.write_text(
            "".join(
                f"add rule inet faults drops ct mark . tcp {field} {{ {', '.join(pairs)} }} {condition} counter drop\n"
                for field, pairs in connections.items()
                if pairs
            )
        )
        run_command("nft", "--file", rules_path)
        try:
            yield
            counters = run_command("nft", "list chain inet faults drops")
            assert re.search("packets [1-9]", counters), "the partition dropped no packet"
        finally:
            run_command("nft", "flush chain inet faults drops")


def call_libc(function_name: str, *arguments: int) -> None:
    if ctypes.CDLL(None, use_errno=True)[function_name](*arguments) != 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()), function_name)


@contextlib.contextmanager
def enter_network_namespace() -> Iterator[None]:
    """Moves this thread, and the threads and processes that it starts, to a new network namespace."""
    with Path("/proc/thread-self/ns/net").open() as original:
        call_libc("unshare", CLONE_NEWNET)
        try:
            run_command("ip", "link", "set", "lo", "up")
            yield
        finally:
            call_libc("setns", original.fileno(), CLONE_NEWNET)


@contextlib.contextmanager
def run_partitionable_cluster(directory: Path, **options: object) -> Iterator[PartitionableCluster]:
    with enter_network_namespace(), run_cluster(directory, **options) as started:
        cluster = PartitionableCluster(directory, started.base_port)
        cluster.mark_connections()
        if options.get("backend") == "memory":
            for name in list_names(cluster):  # One at a time, because a target loses its drives' content.
                kill_nodes(cluster, [name])
                cluster.start_node(name)
                wait_until_healthy(cluster)
        else:
            cluster.stop()
            for role in ("etcd", "controller", "target", "gateway"):
                start_nodes(cluster, list_names(cluster, role))
            wait_until_healthy(cluster)
        yield cluster
