"""The thread behind an Executor. It sends calls as jobs, watches their tasks, and settles the futures."""

import logging
import pickle
import secrets
import sys
import threading
import time
from collections import deque
from collections.abc import Callable
from concurrent.futures import BrokenExecutor, ThreadPoolExecutor
from functools import partial
from typing import Any, TypeVar

from . import _worker
from ._calls import LEAST_WORKERS, SMALL, Batch, Call, Function, Sizer, outcomes, program, take_batch
from ._client import Client
from ._errors import CallFailed, Error, NotFound, ResourceExhausted, Unavailable
from ._records import JSON, Job, Task
from ._spec import TaskInput

_T = TypeVar("_T")
_PROBE = 0.5
"""The first tasks have one call each. No more such are sent for so many seconds, by when those may show that calls are quick."""
_JOB_BYTES = 8 << 20
_FIRST_POLL, _LAST_POLL = 0.03, 1.0
_READERS = 8
_SPLIT = 8
"""A task that dies is followed by so many with a part of its calls each, until the call at fault is alone."""
_MOST_UNREAD = 5
_log = logging.getLogger("sublet")


class _Repeating(Client):
    """Repeats a job's very request through an outage. A new submit would read the files again, and be refused if one had changed."""

    def __init__(self, client: Client, persist: Callable[[Callable[[], Job]], Job]) -> None:
        vars(self).update(vars(client))
        self._persist = persist

    def _job(self, method: str, request: JSON, *, adds: bool = False) -> Job:
        return self._persist(partial(super()._job, method, request, adds=adds))


class Dispatcher:
    """Its thread runs only while there are calls. Futures are settled outside the lock, since their callbacks may submit."""

    def __init__(self, client: Client, max_workers: int, python: str, initializer: bytes, options: dict[str, Any]) -> None:
        self._client, self._max_workers, self._initializer, self._options = client, max_workers, initializer, options
        self._command = [python, _worker.PROGRAM, "/" if options.get("image") else "/tmp"]
        self._readers, self._news = ThreadPoolExecutor(_READERS), threading.Event()
        # Only the thread uses these.
        self._jobs: dict[Job, dict[int, Batch]] = {}
        """The tasks that have not been seen to end, by job and index."""
        self._running, self._sizer, self._began = 0, Sizer(), 0.0
        # The lock guards the rest.
        self._lock = threading.Condition()
        self._waiting: deque[Call] = deque()
        self._reading, self._busy = 0, False
        self._broken: BrokenExecutor | None = None

    def add(self, calls: list[Call]) -> None:
        with self._lock:
            if self._broken:
                raise BrokenExecutor(*self._broken.args) from self._broken.__cause__
            if not self._waiting:
                self._news.set()
            self._waiting.extend(calls)
            if not self._busy:
                threading.Thread(target=self._run, name="sublet-executor", daemon=True).start()
                self._busy = True

    def cancel_waiting(self) -> None:
        with self._lock:
            calls = list(self._waiting)
        for call in reversed(calls):
            call.future.cancel()
        self._news.set()

    def abort(self, why: BrokenExecutor) -> None:
        """Has the thread cancel all jobs, and fail all calls."""
        with self._lock:
            self._broken = self._broken or why
        self._news.set()

    def join(self) -> None:
        with self._lock:
            self._lock.wait_for(lambda: not self._busy)

    def _run(self) -> None:
        self._sizer = Sizer()
        self._began = changed = time.monotonic()
        while True:
            self._news.clear()
            try:
                if self._broken:
                    self._give_up(self._broken)
                elif self._look() | self._send():
                    changed = time.monotonic()
            except BaseException as error:  # noqa: BLE001 - The futures raise it.
                self.abort(_broken_by(error))
            with self._lock:
                if not (self._waiting or self._jobs or self._reading):
                    self._busy = False
                    self._lock.notify_all()
                    return
            self._news.wait(min(_FIRST_POLL * max(1, len(self._jobs)) + (time.monotonic() - changed) / 20, _LAST_POLL))

    def _persist(self, call: Callable[[], _T]) -> _T:
        """Outlasts an outage, through which the tasks run on."""
        while True:
            try:
                return call()
            except (Unavailable, ResourceExhausted) as error:
                if self._broken:
                    raise
                _log.warning("sublet: the executor waits for the scheduler: %s", error)
                time.sleep(_LAST_POLL)

    def _tasks(self, job: Job) -> list[Task]:
        return list(self._client._tasks(job))

    def _look(self) -> bool:
        """Hands the tasks that have ended to the readers, and returns whether there were any."""
        running, ended = 0, False
        for job, batches in list(self._jobs.items()):
            for task in self._persist(partial(self._tasks, job)):
                running += task.state in ("starting", "running")
                if task.done and task.index in batches:
                    with self._lock:
                        self._readers.submit(self._finish, task, batches[task.index].calls)
                        self._reading, ended = self._reading + 1, True
                    del batches[task.index]
            if not batches:
                del self._jobs[job]
        self._running = running
        self._sizer.note(running, running < sum(map(len, self._jobs.values())) or running == self._max_workers)
        return ended

    def _take(self) -> tuple[Function | None, list[Batch]]:
        """Returns the next job's tasks, and the function that they share. A large call is alone, since it may be refused.

        So is one that has crashed, since its job has retries.
        """
        unfinished = sum(map(len, self._jobs.values()))
        wanted = max(self._running, LEAST_WORKERS)  # So many wait at the scheduler, which fills an idle pool in a few doublings.
        room = min(self._running + wanted, self._max_workers) - unfinished
        batches: list[Batch] = []
        with self._lock:
            while self._waiting and self._waiting[0].future.cancelled():
                self._waiting.popleft().start()
            if not self._waiting or unfinished - self._running > wanted // 2:
                return None, []
            shared, size = self._waiting[0].function, 0
            if not (shared.chunksize or shared.pace.calls) and time.monotonic() < self._began + _PROBE:
                room = min(room, LEAST_WORKERS - unfinished)
            large = shared.size_beside(None) > SMALL
            while self._waiting and len(batches) < room and size < _JOB_BYTES:
                batch = take_batch(self._waiting, self._sizer.seconds(self._waiting), shared)
                alone = batch.size > SMALL or any(call.crashed for call in batch.calls[:1])
                if batches and batch.calls and (alone or (large and batch.calls[0].function.size_beside(shared))):
                    self._waiting.extendleft(reversed(batch.calls))
                    break
                if batch.calls:
                    batches.append(batch)
                    size += _JOB_BYTES if alone else batch.size
        return shared, batches

    def _send(self) -> bool:
        shared, batches = self._take()
        if not (shared and batches):
            return False
        try:
            setup = pickle.dumps((sys.version_info[:2], self._initializer, shared.definitions, shared.pickled), 4)
            files = {**(self._options.get("files") or {}), _worker.PROGRAM: program(), _worker.SETUP: setup}
            tasks = [TaskInput(files={_worker.CALLS: batch.pickled(shared)}) for batch in batches]
            options = self._options | {"files": files, "tasks": tasks, "outputs": [_worker.RESULTS], "key": secrets.token_hex(16)}
            if (retries := options.get("retries") or 0) > 0:  # They would also repeat a task for an exception, with all of its calls.
                options["retries"] = retries - 1 if batches[0].calls[0].crashed else 0
            client = _Repeating(self._client, self._persist)
            self._jobs[self._persist(lambda: client.submit(self._command, **options))] = dict(enumerate(batches))
        except Exception as error:  # noqa: BLE001 - The futures raise it.
            _fail([call for batch in batches for call in batch.calls], error)
        return True

    def _finish(self, task: Task, calls: list[Call]) -> None:
        try:
            if task.state == "succeeded":
                self._settle(task, calls, self._persist(lambda: self._client.file(task, _worker.RESULTS)))
            elif task.state == "failed" and task.end and (task.end.reason, task.end.exit_code) == ("exited", _worker.RAISED):
                self._settle_failed(task, calls)
            else:
                self._retry_apart(task, calls)
        except Error as error:
            _fail(calls, error)
        except BaseException as error:  # noqa: BLE001 - The futures raise it.
            self.abort(_broken_by(error))
            _fail(calls, _broken_by(error))
        with self._lock:
            self._reading -= 1
        self._news.set()

    def _settle_failed(self, task: Task, calls: list[Call]) -> None:
        """The scheduler runs a task again for the loss of its output only if it had succeeded."""
        try:
            results = self._client.file(task, _worker.RESULTS)
        except Error:
            for call in calls:
                call.unread += 1
            if max(call.unread for call in calls) > _MOST_UNREAD:
                return self._retry_apart(task, calls)
            with self._lock:
                return self._waiting.extendleft(reversed(calls))
        self._settle(task, calls, results)

    def _settle(self, task: Task, calls: list[Call], results: bytes) -> None:
        written = outcomes(results)
        done = list(zip(calls[: len(written)], written, strict=True))
        if not done:  # Its first call ended the process, with one of the worker's own codes.
            return self._retry_apart(task, calls)
        with self._lock:
            for call, (_, _, seconds) in done:
                call.function.pace.note(seconds)
            self._waiting.extendleft(reversed(calls[len(done) :]))
            del calls[len(done) :]
        for call, outcome in done:
            call.settle(outcome)

    def _retry_apart(self, task: Task, calls: list[Call]) -> None:
        if task.state == "cancelled":
            raise BrokenExecutor(f"its job {task.job} was cancelled")
        if task.end and task.end.reason == "failed_to_start":
            raise BrokenExecutor(f"task {task.id}, which was to run {self._command[0]}, could not start: {task.end.detail}")
        exited = task.end and task.end.reason == "exited" and task.end.exit_code != 0
        if len(calls) == 1 and exited and self._options.get("retries") and not calls[0].crashed:
            calls[0].crashed = True
        elif len(calls) == 1:
            failure = CallFailed(f"task {task.id} ended before the call returned ({task.end}); see 'sublet logs {task.id}'")
            failure.task = task
            raise failure
        for call in calls:
            call.most = -(-len(calls) // _SPLIT)
        with self._lock:
            self._waiting.extendleft(reversed(calls))

    def _give_up(self, why: BrokenExecutor) -> None:
        with self._lock:
            waiting, self._waiting, jobs, self._jobs = self._waiting, deque(), self._jobs, {}
        _fail([call for batches in jobs.values() for batch in batches.values() for call in batch.calls], why)
        _fail([call for call in waiting if call.start()], why)
        for job in jobs:
            try:
                self._client.cancel(job)
            except NotFound:
                pass
            except Error as error:
                return _log.warning("sublet: the executor's jobs %s may run on: %s", [job.id for job in jobs], error)


def _fail(calls: list[Call], error: BaseException) -> None:
    for call in calls:
        call.fail(error)


def _broken_by(error: BaseException) -> BrokenExecutor:
    if isinstance(error, BrokenExecutor):
        return error
    broken = BrokenExecutor(f"{type(error).__name__}: {error}")
    broken.__cause__ = error
    return broken
