"""Shares a scheduler's connections among threads, in the order in which they ask."""

import threading
import time
from collections import deque
from collections.abc import Iterator
from contextlib import contextmanager

from ._errors import Unavailable

_STALL = 5.0
"""A thread leaves the line once no call has succeeded for so many seconds of its wait."""


class Turns:
    def __init__(self, count: int) -> None:
        self._free, self._served_at = count, 0.0
        self._line: deque[threading.Event] = deque()
        self._lock = threading.Lock()

    def _admit(self) -> None:
        while self._free and self._line:
            self._free -= 1
            self._line.popleft().set()

    @contextmanager
    def take(self) -> Iterator[None]:
        turn = threading.Event()
        with self._lock:
            self._line.append(turn)
            self._admit()
        try:
            while not turn.wait(_STALL):
                if time.monotonic() - self._served_at >= _STALL:
                    raise Unavailable("none of the calls that are under way has been answered")
            yield
            self._served_at = time.monotonic()
        finally:
            with self._lock:
                if turn.is_set():
                    self._free += 1
                    self._admit()
                else:
                    self._line.remove(turn)
