"""Runs nginx or HAProxy in front of gateways, with the configurations in docs/load-balancer.md."""

import contextlib
import os
import re
import subprocess
from collections.abc import Iterator
from pathlib import Path
from urllib.parse import urlsplit

from support.ports import is_listening, reserve_port_block
from support.process import REPOSITORY_ROOT, wait_until

EXAMPLE_ADDRESS = "10.0.1.7:9000"
EXAMPLE_THREAD_ADDRESS = "10.0.1.7:9001"

# The HOST:PORT of each gateway, and those of its threads.
Gateways = dict[str, list[str]]


def read_documented_blocks(language: str, gateways: Gateways, ca_file: Path | None) -> list[str]:
    """Returns the page's code blocks, with TLS only if there is a `ca_file`.

    Each line with EXAMPLE_ADDRESS is repeated for all gateways, or with EXAMPLE_THREAD_ADDRESS for all their threads.
    """

    def repeat_line(match: re.Match[str]) -> str:
        return "\n".join(
            match[0].replace(EXAMPLE_ADDRESS, address).replace(EXAMPLE_THREAD_ADDRESS, thread_address)
            for address, thread_addresses in gateways.items()
            for thread_address in (thread_addresses if EXAMPLE_THREAD_ADDRESS in match[0] else [""])
        )

    text = (REPOSITORY_ROOT / "docs/load-balancer.md").read_text()
    if ca_file:
        text = text.replace("/etc/zonestore/ca.crt", str(ca_file))
    else:
        text = re.sub(r" ssl ca-file \S+|proxy_ssl_.*", "", text.replace("https://", "http://"))
    text = re.sub(rf".*{re.escape(EXAMPLE_ADDRESS)}.*", repeat_line, text)
    return re.findall(rf"```{language}\n(.*?)```", text, re.DOTALL)


def configure_nginx(directory: Path, port: int, gateways: Gateways, ca_file: Path | None = None) -> list[str]:
    upstream_block, server_directives = read_documented_blocks("nginx", gateways, ca_file)
    modules = ("client_body", "proxy", "fastcgi", "uwsgi", "scgi")
    temporary_paths = " ".join(f"{module}_temp_path {directory}/{module};" for module in modules)
    path = directory / "nginx.conf"
    path.write_text(f"""
        daemon off;
        master_process off;
        pid {directory}/nginx.pid;
        events {{}}
        http {{
          access_log off;
          {temporary_paths}
          {upstream_block}
          server {{
            listen 127.0.0.1:{port};
            {server_directives}
          }}
        }}
""")
    return ["nginx", "-e", "stderr", "-c", str(path)]


def configure_haproxy(directory: Path, port: int, gateways: Gateways, ca_file: Path | None = None) -> list[str]:
    [sections] = read_documented_blocks("haproxy", gateways, ca_file)
    path = directory / "haproxy.cfg"
    path.write_text(f"""{sections}
        global
          maxconn 256
        frontend clients
          bind 127.0.0.1:{port}
          default_backend gateways
""")
    return ["haproxy", "-f", str(path)]


@contextlib.contextmanager
def start_proxy(
    name: str, directory: Path, endpoints: list[str], ca_file: Path | None = None, threads: Gateways | None = None
) -> Iterator[tuple[str, subprocess.Popen[bytes]]]:
    """Yields the URL and the process of the proxy `name`, which is "nginx" or "haproxy"."""
    configure_proxy = {"nginx": configure_nginx, "haproxy": configure_haproxy}[name]
    with reserve_port_block() as port:
        addresses = [urlsplit(endpoint).netloc for endpoint in endpoints]
        gateways = {address: (threads or {}).get(address, []) for address in addresses}
        command = configure_proxy(directory, port, gateways, ca_file)
        with subprocess.Popen(command, env={"PATH": f"{os.environ['PATH']}:/usr/sbin"}) as process:
            try:
                wait_until(lambda: is_listening(port), f"{name} listens on port {port}")
                yield f"http://127.0.0.1:{port}", process
            finally:
                process.kill()


@contextlib.contextmanager
def run_proxy(name: str, directory: Path, endpoints: list[str]) -> Iterator[str]:
    """Like start_proxy, but yields only the URL."""
    with start_proxy(name, directory, endpoints) as (url, _):
        yield url
