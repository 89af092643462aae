"""The calls for jobs."""

import base64
import logging
import os
import threading
import time
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from concurrent.futures import Future, ThreadPoolExecutor, wait
from contextlib import contextmanager
from dataclasses import replace
from datetime import date, datetime, timedelta, timezone
from datetime import time as time_of_day
from functools import partial
from itertools import takewhile
from pathlib import Path
from secrets import token_hex
from subprocess import CompletedProcess
from typing import BinaryIO, Literal, TypeVar, get_args

from . import _exec, _mounts, _options, _spec
from ._describe import JobDescription, TaskDescription, TaskHistory, history_from, job_description_from, task_description_from
from ._errors import Error, InvalidArgument, JobFailed, NotFound, Truncated, Unavailable, WaitTimeout
from ._records import JSON, Job, JobState, Secret, Task, TaskState, UsageReport, job_from, secret_from, task_from, usage_from
from ._save import is_archive, save
from ._spec import Content, TaskInput, Word
from ._transport import Transport
from ._upload import DATA, Uploader

_JOBS = "sublet.scheduler.v1.JobService/"
_LIST_TASKS = "sublet.scheduler.v1.QueueService/List"
_READ_LOGS = "sublet.v1.SchedulerService/ReadLogs"
_FIRST_POLL, _LAST_POLL = 0.05, 1.0
_GRACE = 1.0
"""How long past its timeout a wait listens for an answer, so that a timeout of 0 gets one too."""
_NO_ANSWER = "no scheduler answered in time"
_READERS = 8
_PIECE, _PIECES_AT_ONCE = 1 << 20, 3
_MOST_EMPTY_READS = 200

Grouping = Literal["day", "team", "job"]
_T = TypeVar("_T")
_log = logging.getLogger("sublet")


class Result:
    """What one task left, whether or not it succeeded. Asking for a part that could not be read raises the reason."""

    def __init__(self, task: Task, stdout: Future[bytes], stderr: Future[bytes], files: dict[str, Future[bytes]]) -> None:
        self.task = task
        self._stdout, self._stderr, self._files = stdout, stderr, files

    @property
    def stdout(self) -> bytes:
        return self._stdout.result()

    @property
    def stderr(self) -> bytes:
        return self._stderr.result()

    def file(self, name: str) -> bytes:
        """Returns one of the job's outputs. A name with {index} can be given as it is, or with the task's index in its place."""
        own = _own_name(self.task, name)
        if own not in self._files:
            raise NotFound(f"{name!r} is not among the job's outputs, which are {list(self._files)}")
        return self._files[own].result()

    def _settle(self) -> "Result":
        for part in (self._stdout, self._stderr, *self._files.values()):
            part.exception()
        return self


class Client:
    """A pool's batch scheduler. Threads and forked processes may share a client."""

    def __init__(
        self,
        schedulers: str | Sequence[str] | None = None,
        certs: str | os.PathLike[str] | None = None,
        *,
        patience: float = 30,
    ) -> None:
        """
        schedulers: every replica's HOST:PORT. The default is SUBLET_SCHEDULER, or localhost:7410.
        certs: the folder with ca.crt, tls.crt and tls.key. The default is SUBLET_CERTS, or /etc/sublet/certs.
        patience: for how many seconds a call is tried again once every scheduler has failed it.
        """
        patience = _spec.seconds("patience", patience)
        if schedulers is None:
            schedulers = os.environ.get("SUBLET_SCHEDULER") or "localhost:7410"
        if isinstance(schedulers, str):
            schedulers = schedulers.split(",")
        folder = Path(certs or os.environ.get("SUBLET_CERTS") or "/etc/sublet/certs").expanduser().absolute()
        self._transport = Transport([s.strip() for s in schedulers if s.strip()], folder, patience)
        self._told = False

    def close(self) -> None:
        self._transport.close()

    def __enter__(self) -> "Client":  # noqa: PYI034 - typing.Self needs Python 3.11.
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def submit(
        self,
        command: Sequence[Word] = (),
        *,
        array: int | range | None = None,
        tasks: Iterable[TaskInput | Sequence[Word]] | None = None,
        name: str = "",
        cpu: float | str = 1,
        memory: int | str = "256Mi",
        image: str = "",
        login: tuple[str, str] | None = None,
        env: Mapping[str, Word] | None = None,
        files: Mapping[str, Content] | None = None,
        secrets: Mapping[str, str] | None = None,
        secret_files: Mapping[str, str] | None = None,
        stdin: Content = b"",
        outputs: Sequence[str] = (),
        checkpoint: str = "",
        workdir: str = "",
        user: str = "",
        mounts: Sequence[_mounts.Mount] = (),
        labels: Mapping[str, str] | None = None,
        node_selector: Mapping[str, str] | None = None,
        spread_zones: bool = False,
        ports: Sequence[str] = (),
        priority: int = 0,
        notice: float | timedelta | None = None,
        deadline: float | timedelta | None = None,
        patience: float | timedelta | None = None,
        retries: int = 0,
        retry_delay: float | timedelta | None = None,
        max_memory: int | str | None = None,
        max_running: int | None = None,
        together: bool = False,
        finish_by: datetime | time_of_day | timedelta | None = None,
        after: Job | int | Iterable[Job | int] = (),
        after_any: Job | int | Iterable[Job | int] = (),
        team: str = "",
        key: str | None = None,
    ) -> Job:
        """Adds a job, once, however often the call has to be tried.

        It has one task, or array of them that differ only in SUBLET_TASK_INDEX, or one for each of tasks.
        Give a key of your own to make it safe to run your whole program again: the same call then returns the same job.
        """
        if array is not None and tasks is not None:
            raise InvalidArgument("give array or tasks, not both")
        if tasks is not None and not isinstance(tasks, Iterable):
            raise InvalidArgument("tasks: must be a list; for a number of tasks, give array")
        _spec.expect("workdir", workdir, str)
        places, uploader = _spec.Places(image, workdir), Uploader(self._transport.call, team)
        keyed, key = bool(key), key or token_hex(16)
        with _repeatable(key, "added"):  # These upload. An earlier call with the key may have added the job.
            shared, shared_stdin = _spec.files("files", files, places, uploader), _spec.content("stdin", stdin)
            taken = {_spec.landing(file["path"]) for file in shared}
            listed = (
                [] if tasks is None else [_spec.task(i, task, places, uploader, taken, bool(shared_stdin)) for i, task in enumerate(tasks)]
            )
        if tasks is not None and not listed:
            raise InvalidArgument("tasks: is empty")
        if array == 0:
            raise InvalidArgument("array: must be at least 1")
        argv, outputs = _spec.words("command", command), _spec.words("outputs", outputs)
        request: JSON = {
            "key": key,
            "name": name,
            **(_spec.task_list(listed) if listed else _options.indexes(array)),
            "retries": retries,
            "after": _ids("after", after),
            **_options.given(
                retry_delay=_spec.duration("retry_delay", retry_delay),
                max_memory_bytes=_options.memory("max_memory", max_memory),
                max_running=_options.max_running(max_running),
                together=together or None,
                finish_by=_options.finish_by(finish_by, keyed=keyed),
                after_any=_ids("after_any", after_any) or None,
            ),
            "team": team,
            "spec": {
                "image": image,
                "login": _spec.login(login),
                "command": argv[:1],
                "args": argv[1:],
                "env": _spec.pairs("env", env),
                "dir": workdir,
                "user": user,
                "mounts": _mounts.mounts(mounts),
                "request": {"cpu_millis": _spec.cpu_millis(cpu), "memory_bytes": _spec.memory_bytes(memory)},
                "priority": priority,
                "notice": _spec.duration("notice", notice),
                "deadline": _spec.duration("deadline", deadline),
                "patience": _spec.duration("patience", patience),
                "labels": _spec.pairs("labels", labels),
                "node_selector": _spec.pairs("node_selector", node_selector) or None,
                "spread_zones": spread_zones or None,
                "ports": _spec.words("ports", ports) or None,
                "files": shared,
                "secrets": _spec.secret_refs(secrets, secret_files, places) or None,
                "stdin": shared_stdin,
                "split_stderr": True,
                "outputs": outputs,
                "pack_outputs": any(map(is_archive, outputs)) or None,
                "checkpoint": checkpoint,
            },
        }
        # An older scheduler refuses a field that it does not know, even if that is null.
        request["spec"] = {field: value for field, value in request["spec"].items() if value is not None}
        request.setdefault("first_index", 0)  # So a scheduler of 0.3.0 refuses every job, and can misread none.
        with _repeatable(key, "added"):
            uploader.finish(request)
            return self._job("SubmitJob", request, adds=True)

    def job(self, job: Job | int) -> Job:
        """Returns a job as it is now, unless its stale says otherwise."""
        return self._job("GetJob", {"id": _id(job)})

    def jobs(
        self,
        *,
        state: JobState | Iterable[JobState] = (),
        team: str = "",
        owner: str = "",
        name: str = "",
        since: datetime | None = None,
    ) -> Iterator[Job]:
        """Lists the jobs that match every filter, newest first. name may be a part of theirs."""
        if since is not None:
            _spec.expect("since", since, datetime)
        request = {
            "states": [f"JOB_STATE_{word.upper()}" for word in _choices("state", state, get_args(JobState))],
            "team": team,
            "owner": owner,
            "name": name,
            "since": since and since.astimezone(timezone.utc).isoformat(),
        }
        return self._pages(_JOBS + "ListJobs", request, "jobs", job_from)

    def tasks(self, job: Job | int, *, state: TaskState | Iterable[TaskState] = ()) -> Iterator[Task]:
        """Lists a job's tasks, by index."""
        states = _task_states(state)
        return self._tasks(self.job(job), states)

    def _tasks(self, job: Job, states: Sequence[str] = ()) -> Iterator[Task]:
        record = partial(task_from, first_index=job.first_index)
        return self._pages(_LIST_TASKS, {"job": job.id, "states": states, "page_size": 5000}, "tasks", record)

    def retry(self, job: Job | int, *, memory: int | str | None = None, key: str | None = None) -> Job:
        """Queues a job's unsuccessful tasks again, with at least so much memory, and revives the jobs that were cancelled because of it.

        It does so once, however often the call has to be tried. A later call with the same key changes nothing.
        """
        key = key or token_hex(16)
        with _repeatable(key, "retried"):
            return self._job("RetryJob", {"id": _id(job), "key": key, "memory_bytes": _options.memory("memory", memory)}, adds=True)

    def update(
        self,
        job: Job | int,
        *,
        priority: int | None = None,
        deadline: float | timedelta | None = None,
        finish_by: datetime | time_of_day | timedelta | None = None,
        clear_finish_by: bool = False,
    ) -> Job:
        """Changes what is given of a job that has not ended. A task that is running keeps its own. A deadline of 0 means no limit."""
        changes = _options.given(
            priority=priority,
            deadline=_spec.duration("deadline", deadline),
            finish_by=_options.finish_by(finish_by),
            clear_finish_by=clear_finish_by or None,
        )
        return self._job("UpdateJob", {"id": _id(job), **changes})

    def describe_job(self, job: Job | int) -> JobDescription:
        """Returns a job's spec without its secrets, and what its attempts have used."""
        reply = self._transport.call(_JOBS + "DescribeJob", {"id": _id(job), "page_size": 1})
        return job_description_from(reply, self._stale(reply))

    def describe_task(self, task: Task | int) -> TaskDescription:
        """Returns a task's spec without its secrets, and its attempts. One that runs has its figures so far."""
        reply = self._transport.call(_JOBS + "DescribeTask", {"id": task.id if isinstance(task, Task) else task})
        return task_description_from(reply, self._stale(reply))

    def attempts(self, job: Job | int, *, state: TaskState | Iterable[TaskState] = ()) -> Iterator[TaskHistory]:
        """Lists a job's tasks by index, each with its attempts. It is slower than tasks, since it asks the nodes of those that run."""
        request = {"id": _id(job), "states": _task_states(state), "page_size": 200}
        return self._pages(_JOBS + "DescribeJob", request, "tasks", partial(history_from, first_index=self.job(job).first_index))

    def cancel(self, job: Job | int) -> Job:
        """Ends a job's tasks for good. It is done once their containers have stopped."""
        return self._job("CancelJob", {"id": _id(job)})

    def wait(
        self,
        job: Job | int,
        *,
        timeout: float | timedelta | None = None,
        check: bool = True,
        progress: Callable[[Job], object] | None = None,
    ) -> Job:
        """Returns a job once it is done. With check, raises JobFailed unless it succeeded. progress sees each change."""
        most = None if timeout is None else _spec.seconds("timeout", timeout)
        began, poll, last = time.monotonic(), _FIRST_POLL, None
        limit = None if most is None else began + most + _GRACE
        hold = 0.0
        while True:
            now = _by(limit, partial(self._next_look, job, hold))
            if now is None:
                seen = last or (job if isinstance(job, Job) and not job.done else None)
                raise _timed_out(job, seen and replace(seen, stale=_NO_ANSWER))
            if progress and now != last:
                progress(now)
            if now.done:
                break
            left = poll if most is None else began + most - time.monotonic()
            if left <= 0:
                raise _timed_out(job, now)
            last, hold, poll = now, min(poll, left), min(1.5 * poll, _LAST_POLL)
        if check and now.state != "succeeded":
            failure = JobFailed(self._why(now, limit))
            failure.job = now
            raise failure
        return now

    def _next_look(self, job: Job | int, after: float) -> Job:
        """Returns a job after so many seconds, or as soon as it is done."""
        if after:
            return self._job("GetJob", {"id": _id(job), "wait": f"{after:.6f}s"})
        return self.job(job)

    def _why(self, job: Job, limit: float | None) -> str:
        if job.cancelled_by:
            return f"job {job.id} was cancelled, because job {job.cancelled_by} did not succeed"
        text = f"job {job.id}: of {job.tasks} tasks, {job.failed} failed and {job.cancelled} were cancelled"
        first = _by(limit, lambda: next(self.tasks(job, state="failed"), None)) if job.failed else None
        return f"{text}; the first to fail has index {first.index} ({first.end})" if first else text

    def logs(self, task: Task, *, stderr: bool = False) -> bytes:
        """Returns the standard output so far, or the standard error, of the container that the task names."""
        if not isinstance(task, Task):
            raise InvalidArgument("logs takes one of tasks(job); results(job) gives the output of a whole job")
        return self._read(task, {"stderr": stderr})

    def exec(
        self,
        task: Task,
        command: Sequence[Word],
        *,
        stdin: bytes | BinaryIO = b"",
        stdout: BinaryIO | None = None,
        stderr: BinaryIO | None = None,
        terminal: tuple[int, int] | None = None,
    ) -> "CompletedProcess[bytes]":
        """Runs a command, once, inside a running task. Output goes to the files as it comes, or else into the result.

        terminal, as (columns, rows), gives the command one for all three streams.
        """
        return _exec.run(self._transport, task, command, stdin, (stdout, stderr), terminal)

    def file(self, task: Task, name: str) -> bytes:
        """Returns one of the outputs of a task that is done. A folder or a glob is a tar archive."""
        return self._read(task, _file_of(task, name))

    def save(self, task: Task, name: str, to: str | os.PathLike[str]) -> None:
        """Writes such an output to a path as it comes. A folder, or the matches of a glob, become a new folder there."""
        read = partial(self._copy, task, _file_of(task, name))
        try:
            save(name, is_archive(name) and self.job(task.job).pack_outputs, Path(to), read, succeeded=task.state == "succeeded")
        except Truncated as cut:
            cut.args, cut.data = (f"{cut}; nothing is saved, but file() and 'sublet job fetch' give what there is",), b""
            raise

    def set_secret(self, name: str, value: Content, *, team: str = "") -> None:
        """Adds one of the team's secrets, or replaces its value for the attempts that start from now on."""
        self._transport.call(DATA + "SetSecret", {"team": team, "name": name, "value": _spec.content("value", value)})

    def secrets(self, *, team: str = "") -> list[Secret]:
        """Lists the team's secrets by name. No call returns a value."""
        return [secret_from(each) for each in self._transport.call(DATA + "ListSecrets", {"team": team})["secrets"]]

    def delete_secret(self, name: str, *, team: str = "") -> bool:
        """Returns whether the last try of the call found it. Tasks that name it then fail to start."""
        return bool(self._transport.call(DATA + "DeleteSecret", {"team": team, "name": name})["deleted"])

    def results(self, job: Job | int, *, timeout: float | timedelta | None = None, check: bool = True) -> Iterator[Result]:
        """Waits for a job as wait does, and then gives each task's result, by index. It reads a few tasks ahead."""
        return self._results(self.wait(job, timeout=timeout, check=check))

    def _results(self, job: Job) -> Iterator[Result]:
        ahead: deque[Result] = deque()
        count, readers = 0, ThreadPoolExecutor(_READERS)
        try:
            for count, task in enumerate(self.tasks(job), 1):
                stdout, stderr = (readers.submit(self.logs, task, stderr=which) for which in (False, True))
                files = {_own_name(task, name): readers.submit(self.file, task, name) for name in job.outputs}
                ahead.append(Result(task, stdout, stderr, files))
                if len(ahead) > _READERS:
                    yield ahead.popleft()._settle()
            while ahead:
                yield ahead.popleft()._settle()
        finally:
            readers.shutdown(wait=False, cancel_futures=True)
        if count != job.tasks:
            raise NotFound(f"the scheduler remembers only {count} of the {job.tasks} tasks of job {job.id}")

    def usage(
        self,
        *,
        by: Grouping | Iterable[Grouping] = (),
        team: str = "",
        first: date | None = None,
        last: date | None = None,
    ) -> UsageReport:
        """Sums up what ended containers took, from the first day to the last, in UTC. A submitter sees its own team."""
        for field, day in (("first", first), ("last", last)):
            if day is not None:
                _spec.expect(field, day, date)
        request: JSON = {f"by_{word}": True for word in _choices("by", by, get_args(Grouping))}
        request |= {"team": team, "from": first and f"{first:%Y-%m-%d}", "to": last and f"{last:%Y-%m-%d}"}
        reply = self._transport.call(_JOBS + "GetUsage", request)
        return UsageReport(tuple(map(usage_from, reply["rows"])), usage_from(reply["total"]), self._stale(reply))

    def _stale(self, reply: JSON) -> str:
        """Returns why a reply may be out of date. That is also logged, once for each outage: an empty list has no record to say it."""
        why: str = reply["stale"]
        if why and not self._told:
            _log.warning("sublet: answers may be out of date: %s", why)
        self._told = bool(why)
        return why

    def _job(self, method: str, request: JSON, *, adds: bool = False) -> Job:
        reply = self._transport.call(_JOBS + method, request, adds=adds)
        return job_from(reply["job"], self._stale(reply))

    def _pages(self, method: str, request: JSON, field: str, record: Callable[[JSON, str], _T]) -> Iterator[_T]:
        while True:
            reply = self._transport.call(method, request)
            stale = self._stale(reply)
            yield from (record(each, stale) for each in reply[field])
            if not int(reply["next"]):
                return
            request = request | {"from": reply["next"]}

    def _read(self, task: Task, which: JSON) -> bytes:
        pieces: list[bytes] = []
        try:
            self._copy(task, which, pieces.append)
        except Truncated as cut:
            cut.args, cut.data = (f"{cut}; this error's data has what there is",), b"".join(pieces)
            raise
        return b"".join(pieces)

    def _copy(self, task: Task, which: JSON, write: Callable[[bytes], object]) -> None:
        what = f"{which.get('file') or 'the output'} of task {task.index} of job {task.job}"
        if not task.container or (task.done and task.end and (task.end.reason == "failed_to_start" or task.end.cause == "never_began")):
            raise NotFound(f"{what}: the task has not run, and is {task.state}")

        def read(offset: int) -> JSON:
            try:
                return self._transport.call(_READ_LOGS, {"id": task.container, "offset": offset} | which)
            except Error as error:
                raise type(error)(f"{what}: {error}") from None

        offset, dropped, empty, so_far = 0, 0, 0, 0
        while True:
            reply = read(offset)
            first, piece = offset == 0, base64.b64decode(reply["data"])
            write(piece)
            dropped += max(0, int(reply["offset"]) - offset)
            offset = max(offset, int(reply["next_offset"]))
            so_far = so_far or int(reply["written"])  # A busy task always has more by the next read.
            if reply["done"] or (not task.done and (not piece or 0 < so_far <= offset)):
                break
            if not piece:  # The node has not closed the output yet, and a part must not pass for the whole.
                if (empty := empty + 1) > _MOST_EMPTY_READS:
                    raise Unavailable(f"{what}: its node does not give the end of it")
                time.sleep(_FIRST_POLL)
            elif first:
                for piece in _read_ahead(read, offset, int(reply.get("size", 0))):
                    write(piece)
                    offset += len(piece)
        if dropped:
            raise Truncated(f"{what}: the node dropped {dropped} bytes")
        if "file" in which and _was_killed(task):
            raise Truncated(f"{what}: it may be cut, since the task was killed ({task.end})")


@contextmanager
def _repeatable(key: str, done: str) -> Iterator[None]:
    """Gives an Unavailable the key with which its call is safe to repeat."""
    try:
        yield
    except Unavailable as error:
        doubt = Unavailable(f"{error}. The job may have been {done}: repeat the call with key={key!r}")
        doubt.key = key
        raise doubt from None


def _read_ahead(read: Callable[[int], JSON], offset: int, size: int) -> Iterator[bytes]:
    """Reads the whole pieces before size side by side. It stops at a hole, which the next read finds."""

    def piece(start: int) -> bytes:
        data = b""
        while len(data) < _PIECE:
            reply = read(start + len(data))
            if not reply["data"] or int(reply["offset"]) != start + len(data):
                break
            data += base64.b64decode(reply["data"])
        return data[:_PIECE]

    readers = ThreadPoolExecutor(_PIECES_AT_ONCE)
    try:
        yield from takewhile(lambda data: len(data) == _PIECE, readers.map(piece, range(offset, size - _PIECE, _PIECE)))
    finally:
        readers.shutdown(wait=False, cancel_futures=True)


def _by(limit: float | None, read: Callable[[], _T]) -> _T | None:
    """Returns None if a read has not ended by a time on the monotonic clock.

    The read then goes on in its thread. So it still finds the next leader, which no run of short calls would.
    """
    if limit is None:
        return read()
    outcome: Future[_T] = Future()

    def run() -> None:
        try:
            outcome.set_result(read())
        except Exception as error:  # noqa: BLE001 - The caller raises it.
            outcome.set_exception(error)

    threading.Thread(target=run, daemon=True).start()  # An executor's thread would hold up the program's exit.
    wait([outcome], min(limit - time.monotonic(), threading.TIMEOUT_MAX))
    return outcome.result() if outcome.done() else None


def _timed_out(job: Job | int, seen: Job | None) -> WaitTimeout:
    text = f"job {_id(job)}: {_NO_ANSWER}"
    if seen:
        text = f"job {seen.id} is still {seen.state}, with {seen.queued + seen.running} of {seen.tasks} tasks to go"
        text += f"; this may be out of date: {seen.stale}" if seen.stale else ""
    late = WaitTimeout(text)
    late.job = seen
    return late


def _file_of(task: Task, name: str) -> JSON:
    _spec.expect("task", task, Task)
    if not name:  # The API would give standard output.
        raise InvalidArgument("name: must be one of the job's outputs")
    if not task.done:
        raise NotFound(f"task {task.index} of job {task.job} has no files yet: it is {task.state}")
    return {"file": _own_name(task, name)}


def _was_killed(task: Task) -> bool:
    """Whether a task that is done did not choose when to end. A signal gives a code of 128 plus its number."""
    if task.state == "succeeded" or (task.end and task.end.reason == "bad_output"):
        return False
    return not task.end or task.end.reason != "exited" or 128 < task.end.exit_code <= 128 + 64


def _own_name(task: Task, output: str) -> str:
    _spec.expect("name", output, str)
    return output.replace("{index}", str(task.index))


def _id(job: Job | int) -> int:
    return job.id if isinstance(job, Job) else job


def _ids(field: str, jobs: Job | int | Iterable[Job | int]) -> list[int]:
    if isinstance(jobs, str):
        raise InvalidArgument(f"{field}: must be jobs or their ids, and is text")
    return [_id(job) for job in (jobs if isinstance(jobs, Iterable) else [jobs])]


def _task_states(state: TaskState | Iterable[TaskState]) -> list[str]:
    return [f"TASK_STATE_{word.upper()}" for word in _choices("state", state, get_args(TaskState))]


def _choices(field: str, given: str | Iterable[str], known: tuple[str, ...]) -> list[str]:
    chosen = list(given) if isinstance(given, Iterable) and not isinstance(given, str) else [given]
    for word in chosen:
        if word not in known:
            raise InvalidArgument(f"{field}: {word!r} is not one of {', '.join(known)}")
    return chosen
