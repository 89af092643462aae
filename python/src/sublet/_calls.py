"""An Executor's calls: how many go in a task, and what each task is given and gives back."""

import io
import linecache
import marshal
import math
import pickle
import re
import sys
import zipfile
from collections import deque
from concurrent.futures import BrokenExecutor, Future, InvalidStateError
from contextlib import suppress
from dataclasses import dataclass
from functools import cache
from importlib.resources import files
from importlib.util import MAGIC_NUMBER
from typing import Any

from . import _worker
from ._errors import CallFailed, RemoteTraceback

_SHORTEST, _USUAL, _LONGEST = 0.25, 2.0, 30.0
"""The seconds of work in a task. The shortest is much its start, the usual hardly, and a kill would lose too much of a longer one."""
LEAST_WORKERS = 4
SMALL = 256 << 10
"""The bytes of arguments in a task of several calls. So calls that are small never need a store."""
_MOST_PASSED = 32
"""How many calls with other definitions a task may pass over, for each that it takes."""


@dataclass
class Pace:
    """How long the latest calls of one function took."""

    seconds: float = 0
    calls: float = 0

    def note(self, seconds: float) -> None:
        kept = 0.999 * 0.5**seconds  # Each second of work halves the weight of all before it.
        self.seconds, self.calls = self.seconds * kept + seconds, self.calls * kept + 1

    def each(self) -> float:
        """Until one has returned, a call is taken to fill a task."""
        return self.seconds / self.calls if self.calls else math.inf


@dataclass(frozen=True)
class Function:
    definitions: bytes
    """The script's functions, classes and globals that its calls need. Calls share a task only if these are the same."""
    pickled: bytes
    pace: Pace
    chunksize: int | None
    source: object
    """The map or submit that it is of."""
    sent: tuple[_worker.ById, ...]
    """What it and the initializer took along. A result only names such a class, so that must still exist."""

    def size_beside(self, sent: "Function | None") -> int:
        """Counts the bytes that another function has not brought."""
        have = (sent.definitions, sent.pickled) if sent else ()
        return sum(len(part) for part in (self.definitions, self.pickled) if not any(part is had for had in have))


@dataclass(eq=False, slots=True)
class Call:
    future: Future[Any]
    function: Function
    arguments: bytes
    most: int = sys.maxsize
    """The most calls that its task may have. It falls each time that a task dies with it."""
    crashed: bool = False
    """Whether it has made a task of its own exit with an error. Only then does it get the executor's retries."""
    unread: int = 0
    """How often its task's results could not be read."""

    def start(self) -> bool:
        """Returns False if it was cancelled."""
        return self.future.running() or self.future.set_running_or_notify_cancel()

    def fail(self, error: BaseException) -> None:
        with suppress(InvalidStateError):  # Its executor has just been terminated.
            self.future.set_exception(error)

    def settle(self, outcome: _worker.Outcome) -> None:
        from ._pickles import load_result

        pickled, traceback, _ = outcome
        try:
            value = load_result(pickled)
        except Exception as error:  # noqa: BLE001 - The future raises it.
            if not traceback:
                return self.fail(error)
            value = CallFailed(f"its exception can't be pickled and read back: {traceback.splitlines()[-1]}")
        if traceback:
            value.__cause__ = RemoteTraceback("\n" + _with_source(traceback))
            return self.fail(value)
        with suppress(InvalidStateError):
            self.future.set_result(value)


def _with_source(traceback: str) -> str:
    """Adds the lines of the files that only this machine has."""

    def shown(frame: re.Match[str]) -> str:
        line = linecache.getline(frame[1], int(frame[2])).strip()
        return f"{frame[0]}    {line}\n" if line else frame[0]

    return re.sub(r'(?m)^  File "(.+)", line (\d+), in .+\n(?!    )', shown, traceback)


@dataclass
class Batch:
    """The calls of one task."""

    calls: list[Call]
    size: int
    seconds: float
    """After so long it starts no further call, since they are slower than was thought."""

    def pickled(self, shared: Function) -> bytes:
        definitions = self.calls[0].function.definitions
        own = [(None if call.function.pickled is shared.pickled else call.function.pickled, call.arguments) for call in self.calls]
        return pickle.dumps((self.seconds, None if definitions is shared.definitions else definitions, own), 4)


class Sizer:
    """Chooses the length of tasks, through one run of calls."""

    def __init__(self) -> None:
        self._workers, self._full, self._floor = LEAST_WORKERS, False, _SHORTEST

    def note(self, running: int, full: bool) -> None:
        """Takes how many tasks run, and whether no more can."""
        self._workers, self._full = max(self._workers, running), full

    def seconds(self, waiting: deque[Call]) -> float:
        """Half of a worker's share of the work that waits, so that all end together. Tasks stay short while more workers may come."""
        share = waiting[0].function.pace.each() * len(waiting) / self._workers
        if share < math.inf:
            self._floor = max(self._floor, min(share, _USUAL))
        return min(max(share / 2, self._floor), _LONGEST if self._full else _USUAL)


def take_batch(waiting: deque[Call], seconds: float, shared: Function) -> Batch:
    """Takes the next calls that have the same definitions, for about so long. Their task's job has the function shared."""
    first = waiting[0].function
    batch, most, left = Batch([], 0, math.inf if first.chunksize else 2 * seconds), first.chunksize or sys.maxsize, seconds
    sent, passed = shared, list[Call]()
    while waiting and len(batch.calls) < most and len(passed) <= _MOST_PASSED * len(batch.calls):
        call = waiting[0]
        if call.function.definitions != first.definitions:
            passed.append(waiting.popleft())
            continue
        size = batch.size + len(call.arguments) + call.function.size_beside(sent)
        most, left = min(most, call.most), left - call.function.pace.each()
        belongs = call.function.source is first.source if first.chunksize else left > 0 and not call.function.chunksize
        if batch.calls and not (belongs and size <= SMALL and len(batch.calls) < most):
            break
        if waiting.popleft().start():
            batch.calls.append(call)
            batch.size, sent = size, call.function
        elif not batch.calls:
            break
    waiting.extendleft(reversed(passed))
    return batch


def outcomes(results: bytes) -> list[_worker.Outcome]:
    """Reads what a task has written."""
    stream, found = io.BytesIO(results), []
    if problem := pickle.load(stream):
        raise BrokenExecutor(f"a task could not get ready for its calls: {problem.splitlines()[-1]}") from RemoteTraceback("\n" + problem)
    while stream.tell() < len(results):
        found.append(pickle.load(stream))
    return found


@cache
def program() -> bytes:
    """Returns the zip file that a task runs. It holds bytecode too, which spares each task the compiling."""
    sources = {f"cloudpickle/{file.name}": file.read_bytes() for file in files("cloudpickle").iterdir() if file.name.endswith(".py")}
    sources["__main__.py"] = files("sublet").joinpath("_worker.py").read_bytes()
    unchecked = MAGIC_NUMBER + (1).to_bytes(12, "little")  # See PEP 552.
    packed = io.BytesIO()
    with zipfile.ZipFile(packed, "w", zipfile.ZIP_DEFLATED) as archive:
        for name, source in sources.items():
            archive.writestr(name, source)
            archive.writestr(name + "c", unchecked + marshal.dumps(compile(source, name, "exec")))
    return packed.getvalue()
