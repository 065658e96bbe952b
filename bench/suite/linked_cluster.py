"""A cluster whose gateways each have a network namespace and a link with a rate limit. It requires root.

Everything else shares a bridge in one more namespace, so the host's network is not changed. A namespace ends with its
last process, and its links end with it.
"""

import contextlib
import json
import secrets
import subprocess
from collections.abc import Iterator
from pathlib import Path

from support.cluster import Cluster, JsonObject, format_flags
from support.faults import wait_until_healthy
from support.partitions import enter_network_namespace
from support.process import BINARY, run_command, run_daemon, supports_thread_ports, wait_until

BRIDGE_HOST = "10.200.0.1"
ETCD_URL = f"http://{BRIDGE_HOST}:2379"
ETCD_PEER_URL = f"http://{BRIDGE_HOST}:2380"
FIRST_PORT = 10000
GATEWAY_SETTINGS = ("threads", "replication")
TARGET_SETTINGS = ("backend", "drive_size", "zone_size", "block_size")


class LinkedCluster(Cluster):
    def __init__(self, directory: Path, stack: contextlib.ExitStack) -> None:
        super().__init__(directory, FIRST_PORT)
        self.stack = stack
        self.next_port = FIRST_PORT
        self.nodes: list[JsonObject] = []
        self.keys = {name: secrets.token_hex(20) for name in ("cluster_secret", "access_key_id", "secret_access_key")}
        # The `tc` command and the device of each gateway's link, by direction.
        self.links: dict[str, list[tuple[list[str], str]]] = {"in": [], "out": []}

    def allocate_address(self, host: str, port_count: int = 1) -> str:
        self.next_port += port_count
        return f"{host}:{self.next_port - port_count}"

    def write_config(self, name: str, settings: JsonObject) -> Path:
        settings = self.keys | {"etcd_endpoints": [ETCD_URL], "allow_plaintext": ["cluster", "etcd", "s3"]} | settings
        path = self.directory / f"{name}.toml"
        path.touch(mode=0o600)
        path.write_text("".join(f"{key} = {json.dumps(value)}\n" for key, value in settings.items()))
        return path

    def start_process(self, name: str, command: list[object], **description: object) -> None:
        process = self.stack.enter_context(run_daemon(self.directory / "logs" / f"{name}.log", *command))
        self.nodes.append({"name": name, "role": name.partition("-")[0], "pid": process.pid} | description)

    def start_server(self, name: str, host: str, settings: JsonObject, command_prefix: list[str]) -> None:
        role = name.partition("-")[0]
        address = self.allocate_address(host, int(settings.get("threads", 1)))
        metrics_address = self.allocate_address(host)
        settings = settings | {"name": name, "listen": address, "metrics_listen": metrics_address}
        path = self.write_config(name, {f"{role}.{key}": value for key, value in settings.items()})
        command: list[object] = [*command_prefix, BINARY, role, "--config", path]
        self.start_process(name, command, metrics_url=f"http://{metrics_address}/metrics")

    def create_link(self, index: int, host: str) -> list[str]:
        """Returns the prefix of a command that runs behind the link."""
        holder = subprocess.Popen(["unshare", "--net", "cat"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
        self.stack.enter_context(holder)
        assert holder.stdin
        assert holder.stdout
        holder.stdin.write(b"\n")
        holder.stdout.readline()  # The echo shows that the namespace exists.
        run_command(*f"ip link add veth{index} up master br0 type veth peer name eth0 netns {holder.pid}".split())
        prefix = ["nsenter", f"--target={holder.pid}", "--net"]
        for command in ("link set lo up", f"address add {host}/24 dev eth0", "link set eth0 up"):
            run_command(*prefix, "ip", *command.split())
        self.links["in"].append((["tc"], f"veth{index}"))
        self.links["out"].append(([*prefix, "tc"], "eth0"))
        return prefix

    def start_gateway(self, index: int, shape: JsonObject) -> str:
        """Returns its S3 URL."""
        name, host = f"gateway-{index}", f"10.200.0.{10 + index}"
        settings = {key: shape[key] for key in GATEWAY_SETTINGS if key in shape} | {"s3_listen": f"{host}:9000"}
        if shape["threads"] > 1 and supports_thread_ports():
            settings["s3_thread_port"] = 9001
        settings["access_log"] = str(self.directory / "logs" / f"{name}-access.log")
        self.start_server(name, host, settings, self.create_link(index, host))
        return f"http://{host}:9000"

    def start_etcd(self) -> None:
        options = dict.fromkeys(["listen_client_urls", "advertise_client_urls"], ETCD_URL)
        options |= dict.fromkeys(["listen_peer_urls", "initial_advertise_peer_urls"], ETCD_PEER_URL)
        options |= {"initial_cluster": f"default={ETCD_PEER_URL}", "data_dir": str(self.directory / "etcd")}
        self.start_process("etcd-0", ["etcd", *format_flags(options)], metrics_url=f"{ETCD_URL}/metrics")

    def is_command_successful(self, *arguments: str) -> bool:
        command = [str(BINARY), *arguments, f"--config={self.directory}/cluster.toml"]
        return subprocess.run(command, capture_output=True, check=False).returncode == 0

    def start_nodes(self, shape: JsonObject) -> None:
        (self.directory / "logs").mkdir()
        self.write_config("cluster", {})
        run_command("ip", "link", "add", "br0", "up", "type", "bridge")
        run_command("ip", "address", "add", f"{BRIDGE_HOST}/24", "dev", "br0")
        self.start_etcd()
        self.start_server("controller-0", BRIDGE_HOST, {"status_listen": self.allocate_address("127.0.0.1")}, [])
        for name in (f"target-{index}" for index in range(shape["targets"])):
            settings = {key: shape[key] for key in TARGET_SETTINGS if key in shape} | {"failure_domain": name}
            settings["drives"] = [f"{self.directory}/{name}-drive-{index}" for index in range(shape["drives"])]
            self.start_server(name, BRIDGE_HOST, settings, [])
        endpoints = [self.start_gateway(index, shape) for index in range(shape["gateways"])]
        description = self.keys | {"endpoints": endpoints, "nodes": self.nodes}
        (self.directory / "cluster.json").write_text(json.dumps(description))
        wait_until(lambda: self.is_command_successful("init"), "`zonestore init` succeeds")
        wait_until(lambda: self.is_command_successful("status"), "a controller is active")
        node_count = shape["gateways"] + shape["targets"]
        wait_until(lambda: self.count_joined_nodes() >= node_count, f"node_count={node_count} nodes have joined", 300)
        wait_until_healthy(self)

    def count_joined_nodes(self) -> int:
        return sum(node["state"] == "up" and node["role"] != "controller" for node in self.get_status()["nodes"])

    @contextlib.contextmanager
    def limit_links(self, rate: str) -> Iterator[None]:
        """`rate` is in the syntax of tc, and applies to each direction."""
        links = [*self.links["in"], *self.links["out"]]
        for tc, device in links:
            run_command(*tc, *f"qdisc add dev {device} root tbf rate {rate} burst 256k latency 30ms".split())
        yield
        for tc, device in links:
            run_command(*tc, "qdisc", "delete", "dev", device, "root")

    def read_link_bytes(self, direction: str) -> int:
        """Returns the bytes, with packet headers, that have entered or left all gateways within limit_links()."""
        outputs = [run_command(*tc, "-s", "-json", "qdisc", "show", "dev", name) for tc, name in self.links[direction]]
        return sum(json.loads(output)[0]["bytes"] for output in outputs)


@contextlib.contextmanager
def run_linked_cluster(directory: Path, shape: JsonObject) -> Iterator[LinkedCluster]:
    """This thread, and the processes that it starts, can reach the cluster. `shape` has options of `cluster up`."""
    with enter_network_namespace(), contextlib.ExitStack() as stack:
        cluster = LinkedCluster(directory, stack)
        cluster.start_nodes(shape)
        yield cluster
