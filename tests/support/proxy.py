"""Runs nginx or HAProxy in front of gateways, with the settings that docs/deployment.md recommends."""

import contextlib
import os
import subprocess
from collections.abc import Iterator
from pathlib import Path
from urllib.parse import urlsplit

from support.ports import is_listening, reserve_port_block
from support.process import wait_until


def configure_nginx(directory: Path, port: int, addresses: list[str]) -> list[str]:
    servers = " ".join(f"server {address};" for address in addresses)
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
          upstream gateways {{ {servers} keepalive 16; }}
          server {{
            listen 127.0.0.1:{port};
            client_max_body_size 0;
            ignore_invalid_headers off;
            location / {{
              proxy_pass http://gateways;
              proxy_http_version 1.1;
              proxy_set_header Host $http_host;
              proxy_set_header Connection "";
              proxy_set_header X-Forwarded-For $proxy_add_x_forwarded_for;
              proxy_buffering off;
              proxy_request_buffering off;
            }}
          }}
        }}
""")
    return ["nginx", "-e", "stderr", "-c", str(path)]


def configure_haproxy(directory: Path, port: int, addresses: list[str]) -> list[str]:
    servers = "\n".join(f"server gateway{index} {address} check" for index, address in enumerate(addresses))
    path = directory / "haproxy.cfg"
    path.write_text(f"""
        global
          maxconn 256
        listen gateways
          mode http
          bind 127.0.0.1:{port}
          timeout connect 5s
          timeout client 60s
          timeout server 60s
          option forwardfor
          option httpchk GET /_zonestore/ready
          {servers}
""")
    return ["haproxy", "-f", str(path)]


@contextlib.contextmanager
def run_proxy(name: str, directory: Path, endpoints: list[str]) -> Iterator[str]:
    """Yields the URL of the proxy `name`, which is "nginx" or "haproxy"."""
    configure_proxy = {"nginx": configure_nginx, "haproxy": configure_haproxy}[name]
    with reserve_port_block() as port:
        command = configure_proxy(directory, port, [urlsplit(endpoint).netloc for endpoint in endpoints])
        with subprocess.Popen(command, env={"PATH": f"{os.environ['PATH']}:/usr/sbin"}) as process:
            try:
                wait_until(lambda: is_listening(port), f"{name} listens on port {port}")
                yield f"http://127.0.0.1:{port}"
            finally:
                process.kill()
