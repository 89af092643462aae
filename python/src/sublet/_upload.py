"""Reads a job's files and folders, and puts in the store what does not fit its request."""

import base64
import hashlib
import json
import os
import shutil
import tarfile
import time
from collections import deque
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress
from typing import IO, cast

from ._errors import Error, InvalidArgument, ResourceExhausted
from ._records import JSON

DATA = "sublet.scheduler.v1.DataService/"
MAX_REQUEST = 16 << 20
_MAX_SPEC, _MAX_SECRET, _CHUNK, _MAX_INPUT = 1 << 20, 32 << 10, 8 << 20, 64 << 30
_SLACK = 1 << 10
"""For what the scheduler adds to a spec."""
_AT_ONCE, _QUICK = 4, 20
"""Chunks go side by side only while each takes under so many seconds, since a scheduler allows a request two minutes."""
_BUSY_TRIES = 150


class _NoStore(InvalidArgument):
    """The scheduler has no store, or is too old to use one."""


class Uploader:
    """Serves one submission."""

    def __init__(self, call: Callable[[str, JSON], JSON], team: str) -> None:
        self._call, self._team, self._at_once = call, team, 1
        self._senders = ThreadPoolExecutor(_AT_ONCE)  # Its threads start at the first need, and end with it.
        self._sending: deque[Future[None]] = deque()
        self._sent: set[str] = set()
        self._upload: str | None = None  # A scheduler of 0.4.0 offers none.

    def read(self, field: str, source: bytes | os.PathLike[str]) -> JSON:
        """Returns a File of the API's, without its path."""
        sink = _Sink(self, field)
        file: JSON = {"mode": 0o644}
        if isinstance(source, bytes):
            for at in range(0, len(source), _CHUNK):
                sink.write(source[at : at + _CHUNK])
        elif os.path.isdir(source):
            file["archive"] = True
            _pack(field, source, sink)
        else:
            with open(source, "rb") as content:
                status = os.fstat(content.fileno())
                sink.check_size(status.st_size)
                file["mode"] = 0o755 if status.st_mode & 0o100 else 0o644
                shutil.copyfileobj(content, sink, _CHUNK)
                _check_unchanged(field, content, status.st_size, status.st_mtime)
        return file | sink.finish()

    def send(self, field: str, data: bytes) -> str:
        """Returns the name of a chunk, which is stored once finish has returned."""
        chunk = hashlib.sha256(data).hexdigest()
        if chunk not in self._sent:
            request = {"team": self._team, "chunk": chunk}
            if not self._sent:
                self._check_store(field, request)
            while len(self._sending) >= self._at_once:
                self._sending.popleft().result()
            self._sent.add(chunk)
            self._sending.append(self._senders.submit(self._put, request, data))
        return chunk

    def _check_store(self, field: str, request: JSON) -> None:
        try:
            self._upload = self._call(DATA + "HasChunk", request).get("new_upload")
        except Error as error:
            if type(error) is not Error:  # Only those two refusals have no class of their own.
                raise
            raise _NoStore(f"{field}: is over 1 MiB: {error}") from None

    def _put(self, request: JSON, data: bytes) -> None:
        found = self._call(DATA + "HasChunk", request)
        if found["stored"]:
            return
        if "new_upload" in found:  # The lead may have gone to a scheduler that takes none.
            request = request | {"upload": self._upload or 0}
        request = request | {"data": base64.b64encode(data).decode()}
        for left in reversed(range(_BUSY_TRIES)):
            began = time.monotonic()
            try:
                self._call(DATA + "PutChunk", request)
            except ResourceExhausted:  # The scheduler is full of other callers' chunks.
                if not left:
                    raise
            else:
                self._at_once = _AT_ONCE if time.monotonic() - began < _QUICK else 1
                return

    def finish(self, request: JSON) -> None:
        """Moves a request's files to the store until it fits, and waits for all uploads."""
        spec, tasks = request["spec"], request.get("tasks", [])
        with suppress(_NoStore):  # These sizes are upper bounds, so the request may fit as it is. If not, its refusal says why.
            room = _MAX_SPEC - _SLACK - _MAX_SECRET * len(spec.get("secrets", ()))
            self._shrink(spec["files"], _counted(spec) - room)
            room -= _counted(spec)
            own = [task for task in tasks if "files" in task]
            for task in own:
                self._shrink(task["files"], _counted(task) - room)
            if own:
                self._shrink([file for task in own for file in task["files"]], len(json.dumps(request, default=str)) - MAX_REQUEST)
        for sending in self._sending:
            sending.result()

    def _shrink(self, files: list[JSON], excess: int) -> None:
        named = 100  # About what a chunk's name takes.
        for file in sorted(files, key=_size, reverse=True):
            if excess <= 0 or _size(file) <= named:
                return
            excess -= _size(file) - named
            file["chunks"] = [self.send("files", base64.b64decode(file["content"]))]
            del file["content"]


def _size(file: JSON) -> int:
    return len(file.get("content", "")) * 3 // 4


def _counted(spec: JSON) -> int:
    """Is no less than a spec, or a task's part of one, counts for. The wide separator stands for what each entry adds."""
    encoded = len(spec.get("stdin", "")) + sum(len(file.get("content", "")) for file in spec["files"])
    return len(json.dumps(spec, default=str, separators=(" " * 8, ":"))) - encoded // 4


class _Sink:
    """Takes one input, as a file that is written. It holds at most two chunks of it."""

    def __init__(self, uploader: Uploader, field: str) -> None:
        self._uploader, self._field, self._held = uploader, field, bytearray()
        self._chunks: list[str] = []

    def check_size(self, size: int) -> None:
        if size > _MAX_INPUT:
            raise InvalidArgument(f"{self._field}: is over {_MAX_INPUT >> 30} GiB, which is the most for one input")

    def tell(self) -> int:
        return len(self._chunks) * _CHUNK + len(self._held)

    def write(self, data: bytes) -> None:
        self._held += data
        self.check_size(self.tell())
        while len(self._held) >= _CHUNK:
            self._send()

    def _send(self) -> None:
        self._chunks.append(self._uploader.send(self._field, bytes(memoryview(self._held)[:_CHUNK])))
        del self._held[:_CHUNK]

    def finish(self) -> JSON:
        if self.tell() <= _MAX_SPEC:
            return {"content": base64.b64encode(self._held).decode()}
        if self._held:
            self._send()
        return {"chunks": self._chunks}


def _check_unchanged(field: str, content: IO[bytes], size: int, modified: float) -> None:
    """Follows the read of a file. If its size or time is not as before that, the bytes may be a mix that it never held."""
    now = os.fstat(content.fileno())
    if (now.st_size, now.st_mtime) != (size, modified):
        raise InvalidArgument(f"{field}: {content.name} has changed while it was read")


def _pack(field: str, folder: os.PathLike[str], sink: _Sink) -> None:
    def add_entries(beneath: str) -> None:
        for name in sorted(os.listdir(os.path.join(folder, beneath))):
            path = os.path.join(folder, beneath, name)
            entry = cast(tarfile.TarInfo | None, archive.gettarinfo(path, os.path.join(beneath, name)))  # None is a socket.
            if entry is None or entry.isdev():
                continue
            entry.uid, entry.gid, entry.uname, entry.gname = 0, 0, "", ""
            if entry.isreg():
                add_file(entry, path)
            else:
                archive.addfile(entry)
            if entry.isdir():
                add_entries(entry.name)

    def add_file(entry: tarfile.TarInfo, path: str) -> None:
        with open(path, "rb") as content:
            try:
                archive.addfile(entry, content)
            finally:  # One that has shrunk fails that call, which does not name it.
                _check_unchanged(field, content, entry.size, entry.mtime)

    with tarfile.TarFile(mode="w", fileobj=cast(IO[bytes], sink)) as archive:
        add_entries("")
