"""The fleet workload in a background process, with its history checked at the end."""

import contextlib
import json
import re
import signal
import subprocess
from collections.abc import Iterator, Sequence

from support.cluster import Cluster, JsonObject
from support.process import GENERATOR, run_command, wait_until

PROGRESS_LINE = re.compile(r"^measure .* (\d+) append/s .* retries (\d+) ", re.MULTILINE)
PROGRESS_INTERVAL_S = 0.25


class FleetLoad:
    def __init__(self, cluster: Cluster, arguments: list[str], cores: Sequence[int] = ()) -> None:
        self.log_path = cluster.directory / "bench.log"
        self.history_path = cluster.directory / "history.log"
        self.report_path = cluster.directory / "report.json"
        self.report: JsonObject = {}
        command = [str(GENERATOR), "bench", "fleet", f"--dir={cluster.directory}", "--duration=86400", *arguments]
        command += [f"--history={self.history_path}", f"--output={self.report_path}", "--request-timeout=120"]
        if cores:
            command = ["taskset", "-c", ",".join(map(str, cores)), *command]
        with self.log_path.open("w") as log:
            self.process = subprocess.Popen(
                [*command, f"--progress-interval={PROGRESS_INTERVAL_S}"], stdout=log, stderr=log
            )

    def read_progress(self) -> list[tuple[int, int]]:
        """Returns the append rate and the retry count of each interval of the measure phase."""
        log = self.log_path.read_text()
        assert self.process.poll() is None, f"the load generator exited early:\n{log[-8000:]}"
        return [(int(rate), int(retry_count)) for rate, retry_count in PROGRESS_LINE.findall(log)]

    def wait_until_steady(self, duration_s: float = 1.5, timeout_s: float = 60) -> None:
        """Returns once appends have been acknowledged, with no retry, for `duration_s` after this call."""
        first_index = len(self.read_progress())
        count = round(duration_s / PROGRESS_INTERVAL_S)

        def is_steady() -> bool:
            intervals = self.read_progress()[first_index:][-count:]
            return len(intervals) == count and all(rate > 0 and retries == 0 for rate, retries in intervals)

        wait_until(is_steady, f"the load in {self.log_path} runs without retries", timeout_s)

    def stop_and_check(self, max_wait_s: float) -> None:
        self.process.send_signal(signal.SIGINT)
        assert self.process.wait(timeout=300) == 0, self.log_path.read_text()[-8000:]
        self.report = json.loads(self.report_path.read_text())
        run_command(GENERATOR, "bench", "check", self.history_path, f"--max-wait={max_wait_s}")


@contextlib.contextmanager
def run_fleet_load(
    cluster: Cluster, arguments: list[str], max_wait_s: float = 10, cores: Sequence[int] = ()
) -> Iterator[FleetLoad]:
    """Keeps `cluster` under load, then audits all objects and checks the history. A `max_wait_s` of 0 is no limit."""
    load = FleetLoad(cluster, arguments, cores)
    try:
        load.wait_until_steady(duration_s=0.5, timeout_s=600)
        yield load
        load.wait_until_steady()
        load.stop_and_check(max_wait_s)
    finally:
        load.process.kill()
        load.process.wait()
