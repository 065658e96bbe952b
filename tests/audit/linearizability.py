"""Searches for an order of one key's attempts that agrees with real time and with the model."""

import math
from collections import defaultdict, deque
from typing import NamedTuple

from audit.history import MUTATIONS, STATUS_NO_RESPONSE, Attempt
from audit.model import State, apply_request

# The bound of 1 s in docs/promises.md, and time for a closed connection to be noticed.
MAX_LATE_EFFECT_S = 1.25
MAX_UNSTAGED_BODY_SIZE = 1152 << 10


class Deadline(NamedTuple):
    """An attempt with an unknown outcome never takes effect after another that started later than these times."""

    mutation_s: float = math.inf  # If the other is a successful mutation.
    any_attempt_s: float = math.inf


def compute_documented_deadline(attempt: Attempt, allows_delayed_requests: bool) -> Deadline:
    may_be_in_transit = allows_delayed_requests or attempt.request.length > MAX_UNSTAGED_BODY_SIZE
    if attempt.response.status == STATUS_NO_RESPONSE and may_be_in_transit:
        return Deadline()
    return Deadline(mutation_s=attempt.end_s + MAX_LATE_EFFECT_S)


def compute_retry_deadlines(attempts: list[Attempt]) -> list[Deadline]:
    """P2 and P3 without exceptions: once a request has its final response, no attempt of it takes effect."""
    answered = (item for item in attempts if item.request_id and not item.response.is_outcome_unknown)
    end_times_s = {attempt.request_id: attempt.end_s for attempt in answered}
    return [Deadline(any_attempt_s=end_times_s.get(attempt.request_id, math.inf)) for attempt in attempts]


class Candidate(NamedTuple):
    """The result of one possible order. The sets contain indexes of attempts."""

    state: State
    applied_in_flight: frozenset[int]
    applied_unknown: frozenset[int]


class Search:
    def __init__(self, attempts: list[Attempt], deadlines: list[Deadline]) -> None:
        self.attempts = attempts
        self.deadlines = deadlines
        self.candidates = [Candidate(State(), frozenset(), frozenset())]
        self.in_flight: set[int] = set()
        # A mutation with an unknown outcome may take effect once, between its start and its deadline.
        self.unknown: set[int] = set()

    def start_attempt(self, index: int) -> None:
        (self.unknown if self.attempts[index].response.is_outcome_unknown else self.in_flight).add(index)

    def end_attempt(self, ended_index: int) -> None:
        """Extends each candidate in every possible way until it includes the attempt `ended_index`."""
        queue = deque(sorted(self.candidates, key=lambda candidate: len(candidate.applied_unknown)))
        visited: defaultdict[tuple[State, frozenset[int]], list[frozenset[int]]] = defaultdict(list)
        self.candidates = []
        while queue:
            state, applied, applied_unknown = queue.popleft()
            # An equal candidate that has applied fewer unknown mutations permits every future that this one does.
            if any(other <= applied_unknown for other in visited[state, applied]):
                continue
            visited[state, applied].append(applied_unknown)
            if ended_index in applied:
                self.candidates.append(Candidate(state, applied - {ended_index}, applied_unknown))
                continue
            for index in self.in_flight - applied:
                if (successor := self.apply_attempt(state, index)) is not None:
                    queue.appendleft(Candidate(successor, applied | {index}, applied_unknown))
            for index in self.select_distinct_requests(self.select_unexpired(applied) - applied_unknown):
                if (successor := self.apply_attempt(state, index)) is not None and successor != state:
                    queue.append(Candidate(successor, applied, applied_unknown | {index}))
        self.in_flight.remove(ended_index)
        self.unknown = self.select_unexpired(frozenset({ended_index}))

    def select_unexpired(self, applied: frozenset[int]) -> set[int]:
        """Returns the unknown attempts that may take effect after the attempts `applied`."""
        attempts = [self.attempts[index] for index in applied]
        mutations = (item for item in attempts if item.request.operation in MUTATIONS and item.response.status < 300)
        mutation_s = max((mutation.start_s for mutation in mutations), default=-math.inf)
        any_attempt_s = max((attempt.start_s for attempt in attempts), default=-math.inf)
        return {
            index
            for index in self.unknown
            if self.deadlines[index].mutation_s >= mutation_s and self.deadlines[index].any_attempt_s >= any_attempt_s
        }

    def select_distinct_requests(self, indexes: set[int]) -> list[int]:
        """Unknown attempts of equal requests are interchangeable, so the search needs only the first to expire."""
        selected: list[int] = []
        for index in sorted(indexes, key=lambda index: (self.deadlines[index], index)):
            if all(self.attempts[index].request != self.attempts[other].request for other in selected):
                selected.append(index)
        return selected

    def apply_attempt(self, state: State, index: int) -> State | None:
        return apply_request(state, self.attempts[index].request, self.attempts[index].response)


def find_impossible_attempt(attempts: list[Attempt], deadlines: list[Deadline]) -> tuple[Attempt, set[State]] | None:
    """Returns the first attempt whose response no order explains, and the states that were possible before it."""
    events = [(attempt.start_s, False, index) for index, attempt in enumerate(attempts)]
    events += [(item.end_s, True, index) for index, item in enumerate(attempts) if not item.response.is_outcome_unknown]
    search = Search(attempts, deadlines)
    for _, is_end, index in sorted(events):
        if not is_end:
            search.start_attempt(index)
            continue
        previous_candidates = search.candidates
        search.end_attempt(index)
        if not search.candidates:
            return attempts[index], {candidate.state for candidate in previous_candidates}
    return None
