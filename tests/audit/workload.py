"""Clients that contend for a few keys, and the final read-back."""

import dataclasses
import hashlib
import random
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from audit.history import MAX_BODY_SIZE, MUTATIONS, Request, Response, get_content, load_history
from audit.recorder import Recorder
from audit.s3_protocol import Store

MIB = 1 << 20
PART_SIZE = 5 * MIB
CLIENTS_PER_KEY = 3
# Clients move to new keys at this interval. The old keys keep writes from every moment of the run for the read-back.
GENERATION_S = 3.0


@dataclass(frozen=True)
class Workload:
    store: Store
    history_directory: Path
    locate_command: list[str]
    process_count: int
    thread_count: int
    start_s: float
    duration_s: float


def compute_md5(content_id: int, length: int) -> str:
    return hashlib.md5(get_content(content_id, length)).hexdigest()


def draw_body(generator: random.Random, large_share: float) -> tuple[int, int]:
    """Returns a content id and a length."""
    is_large = generator.random() < large_share
    length = generator.randrange(MIB // 2, 4 * MIB) if is_large else int(2 ** generator.uniform(3, 17.5))
    return generator.randrange(MAX_BODY_SIZE), length


class Client:
    def __init__(self, workload: Workload, has_long_timeout: bool) -> None:
        self.workload = workload
        self.recorder = Recorder(workload.store, workload.history_directory, has_long_timeout)
        self.random = random.Random()
        self.key = ""
        # From the latest response for the key. Other clients may have changed the object since.
        self.size = 0
        self.etag = ""

    def execute_request(self, request: Request) -> Response:
        response = self.recorder.execute_request(request)
        if response.size is not None:
            self.size = response.size
        elif response.status in (204, 404):
            self.size = 0
        self.etag = response.etag or self.etag
        return response

    def draw_boolean(self, probability: float) -> bool:
        return self.random.random() < probability

    def draw_if_match(self, probability: float) -> str:
        return self.etag if self.draw_boolean(probability) else ""

    def append_chunk(self) -> None:
        # Each offset has two possible bodies, so racing clients send both duplicates and conflicts.
        offset = self.size + self.draw_boolean(0.02)
        body = draw_body(random.Random(f"{self.key} {offset} {self.random.randrange(2)}"), large_share=0.01)
        request = Request("append", self.key, *body, offset, self.draw_if_match(0.1))
        request.is_final = self.draw_boolean(0.005)
        request.has_wrong_checksum = self.draw_boolean(0.01)
        self.execute_request(request)
        if self.draw_boolean(0.2):
            self.execute_request(dataclasses.replace(request, length=request.length + self.draw_boolean(0.1)))

    def close_trip(self) -> None:
        self.execute_request(Request("append", self.key, offset=self.size, is_final=True))

    def change_attributes(self) -> None:
        (operation,) = self.random.choices(["set_hold", "lift_hold", "put_tags"], [1, 4, 2])
        self.execute_request(Request(operation, self.key))

    def put_object(self) -> None:
        body = (0, 0) if self.draw_boolean(0.03) else draw_body(self.random, large_share=0.03)
        request = Request("put", self.key, *body, if_match=self.draw_if_match(0.3), expected_etag=compute_md5(*body))
        request.if_none_match = not request.if_match and self.draw_boolean(0.3)
        request.has_wrong_checksum = self.draw_boolean(0.02)
        self.execute_request(request)

    def upload_parts(self) -> None:
        upload_id = self.recorder.execute_request(Request("create_upload", self.key)).upload_id
        if not upload_id:
            return
        content_id, last_length = draw_body(self.random, large_share=0)
        request = Request("complete_upload", self.key, content_id, PART_SIZE + last_length, upload_id=upload_id)
        for number, body in enumerate([(content_id, PART_SIZE), (content_id + PART_SIZE, last_length)], 1):
            part = Request("upload_part", self.key, *body, upload_id=upload_id, part_number=number)
            if self.recorder.execute_request(part).status != 200:
                return
            request.part_etags.append(compute_md5(*body))
        request.expected_etag = hashlib.md5(bytes.fromhex("".join(request.part_etags))).hexdigest() + "-2"
        self.execute_request(request)

    def delete_object(self) -> None:
        self.execute_request(Request("delete", self.key, if_match=self.draw_if_match(0.3)))

    def get_object(self) -> None:
        self.execute_request(Request("get", self.key))

    def get_range(self) -> None:
        offset, length = self.random.randint(0, self.size), int(2 ** self.random.uniform(0, 20))
        self.execute_request(Request("get", self.key, offset=offset, length=length, if_match=self.draw_if_match(0.4)))

    def head_object(self) -> None:
        self.execute_request(Request("head", self.key))

    def list_objects(self) -> None:
        self.recorder.execute_request(Request("list", self.key[:-1], length=self.random.randint(1, 40)))

    def locate_object(self) -> None:
        self.recorder.locate_object(self.workload.locate_command, self.key)

    def run_requests(self) -> None:
        reads = {self.get_object: 10.0, self.get_range: 12, self.head_object: 10, self.list_objects: 4}
        old_key_weights = {**reads, self.delete_object: 0.3, self.locate_object: 0.1}
        trip_weights = {**reads, self.append_chunk: 40, self.close_trip: 0.3, self.locate_object: 0.1}
        trip_weights[self.change_attributes] = 7
        mixed_weights = {**trip_weights, self.put_object: 15, self.delete_object: 6, self.upload_parts: 0.3}
        key_count = max(2, self.workload.process_count * self.workload.thread_count // CLIENTS_PER_KEY)
        while (elapsed_s := time.monotonic() - self.workload.start_s) < self.workload.duration_s:
            key_index, generation = self.random.randrange(key_count), int(elapsed_s / GENERATION_S)
            weights = mixed_weights if key_index % 4 else trip_weights
            if self.draw_boolean(0.1):
                generation, weights = self.random.randint(0, generation), old_key_weights
            self.key, self.size, self.etag = f"{key_index:03}/{generation:05}", 0, ""
            for operation in self.random.choices(list(weights), list(weights.values()), k=8):
                operation()
                time.sleep(self.random.uniform(0, 0.04))


def run_clients(workload: Workload) -> None:
    """Runs the clients of one process."""
    clients = [Client(workload, has_long_timeout=index % 4 == 3) for index in range(workload.thread_count)]
    with ThreadPoolExecutor(len(clients)) as executor:
        list(executor.map(Client.run_requests, clients))


def read_back_objects(workload: Workload) -> None:
    """Reads and locates every key that the history has written, and lists the whole bucket."""
    history = load_history(workload.history_directory)
    keys = sorted({attempt.request.key for attempt in history if attempt.request.operation in MUTATIONS})

    def read_keys(thread_index: int) -> None:
        recorder = Recorder(workload.store, workload.history_directory)
        for key in keys[thread_index :: workload.thread_count]:
            if recorder.execute_request(Request("get", key)).size:
                recorder.locate_object(workload.locate_command, key)

    with ThreadPoolExecutor(workload.thread_count) as executor:
        list(executor.map(read_keys, range(workload.thread_count)))
    recorder = Recorder(workload.store, workload.history_directory)
    start_after = ""
    while (page := recorder.execute_request(Request("list", start_after, length=1000))).is_truncated:
        start_after = page.entries[-1][0]
