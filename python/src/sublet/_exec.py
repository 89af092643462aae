"""A further command in a running task's container. proto/sublet/v1/exec.proto has the steps."""

import base64
import io
import os
import selectors
import threading
from collections.abc import Sequence
from contextlib import suppress
from subprocess import CompletedProcess
from typing import BinaryIO

from . import _spec
from ._errors import Error, InvalidArgument
from ._records import JSON, Task
from ._transport import Transport

_EXEC = "sublet.v1.ExecService/Exec"
_CHUNK = 256 << 10
_KEEP_ALIVE = 15.0
"""A node kills a command after two minutes with no step."""
_SIGNAL_LAG = 0.2
"""How many seconds after the end of a pipe the signal that ended it may be seen: Ctrl-C reaches its writer too."""


def run(
    transport: Transport,
    task: Task,
    command: Sequence[_spec.Word],
    stdin: bytes | BinaryIO,
    outputs: tuple[BinaryIO | None, BinaryIO | None],
    terminal: tuple[int, int] | None,
) -> "CompletedProcess[bytes]":
    _spec.expect("task", task, Task)
    if task.done or not task.container:
        raise InvalidArgument(f"task: it is {task.state}; take one of tasks(job, state='running')")
    if not isinstance(stdin, bytes) and (isinstance(stdin, io.TextIOBase) or not hasattr(stdin, "read")):
        raise InvalidArgument(f"stdin: must be bytes or a binary file, and is a {type(stdin).__name__}")
    for name, file in zip(("stdout", "stderr"), outputs, strict=True):
        if file is not None and (isinstance(file, io.TextIOBase) or not hasattr(file, "write")):
            raise InvalidArgument(f"{name}: must be a binary file, and is a {type(file).__name__}")
    create: JSON = {"command": _spec.words("command", command), "stdin": stdin != b""}
    if terminal is not None:
        if not isinstance(terminal, tuple) or len(terminal) != 2:
            raise InvalidArgument("terminal: must be (columns, rows)")
        create |= {"terminal": {"columns": terminal[0], "rows": terminal[1]}, "term": "xterm"}
    exec_id = transport.call(_EXEC, {"id": task.container, "create": create})["exec_id"]
    running, kept = _Running(transport, task.container, exec_id), (io.BytesIO(), io.BytesIO())
    try:
        threading.Thread(target=running.keep_alive, daemon=True).start()
        if stdin != b"":
            source = io.BytesIO(stdin) if isinstance(stdin, bytes) else stdin
            threading.Thread(target=running.send, args=(source,), daemon=True).start()
        code = running.receive(outputs[0] or kept[0], outputs[1] or kept[1])
    finally:
        running.close()
    return CompletedProcess(create["command"], code, kept[0].getvalue(), kept[1].getvalue())


def _is_nonblocking(file: BinaryIO) -> bool:
    try:
        return not os.get_blocking(file.fileno())
    except (AttributeError, OSError):  # It has no descriptor.
        return False


def _await(file: BinaryIO, event: int) -> None:
    with selectors.PollSelector() as selector:
        selector.register(file, event)
        selector.select()


def _read_some(source: BinaryIO) -> bytes:
    """Returns nothing only at the end. A file that does not block gives None, or nothing, at a mere pause too."""
    read = getattr(source, "read1", source.read)  # The second would wait for a whole chunk.
    data: bytes | None = read(_CHUNK)
    doubted = data == b"" and _is_nonblocking(source)
    while data is None or doubted:
        _await(source, selectors.EVENT_READ)
        data, doubted = read(_CHUNK), False
    return data


def _write_all(file: BinaryIO, data: bytes) -> None:
    while data:  # A file with no buffer may take only a part.
        taken: int | None = file.write(data)
        if taken is None and isinstance(file, io.RawIOBase):  # Only there does None mean that it would block.
            _await(file, selectors.EVENT_WRITE)
        else:
            data = b"" if taken is None else data[taken:]
        if hasattr(file, "flush"):
            file.flush()


class _Running:
    def __init__(self, transport: Transport, container: str, exec_id: str) -> None:
        self._transport, self._names = transport, {"id": container, "exec_id": exec_id}
        self._unsent: Exception | None = None
        self._closed = threading.Event()

    def _step(self, **step: JSON) -> JSON:
        return self._transport.call(_EXEC, {**self._names, **step})

    def receive(self, stdout: BinaryIO, stderr: BinaryIO) -> int:
        """Returns the exit code, once all output has been written."""
        offsets = {"stdout_offset": 0, "stderr_offset": 0}
        while self._unsent is None:
            reply = self._step(read=offsets)
            for name, file in (("stdout", stdout), ("stderr", stderr)):
                data = base64.b64decode(reply.get(name, ""))
                offsets[name + "_offset"] += len(data)
                _write_all(file, data)
            if reply.get("exit_code") is not None:
                return int(reply["exit_code"])
        raise self._unsent

    def send(self, source: BinaryIO) -> None:
        """After a failure or an interrupt, the command gets no end of its input."""
        offset = 0
        try:
            lag = 0 if hasattr(source, "seekable") and source.seekable() else _SIGNAL_LAG
            while (data := _read_some(source)) != b"":
                if self._closed.is_set() or not self._write(offset, data):
                    return
                offset += len(data)
            if not self._closed.wait(lag):
                while self._write(offset, b""):
                    pass
        except Exception as error:  # noqa: BLE001 - receive raises it.
            self._unsent = error

    def _write(self, offset: int, data: bytes) -> bool:
        """Returns whether the command may read more. No data is the end."""
        taken, full = 0, False
        while True:
            piece = b"" if full else data[taken:]  # An empty write waits for room.
            reply = self._step(write={"offset": offset + taken, "data": base64.b64encode(piece).decode(), "end": len(data) == 0})
            if reply.get("input_closed"):
                return False
            taken, full = int(reply.get("next_offset", 0)) - offset, not full
            if taken == len(data):
                return True

    def keep_alive(self) -> None:
        """Tells the node that the client lives while its output blocks. A write of nothing changes nothing."""
        while not self._closed.wait(_KEEP_ALIVE):
            with suppress(Error):  # A read meets the same error.
                self._step(write={})

    def close(self) -> None:
        self._closed.set()
        with suppress(Error):  # The node cleans up by itself in time.
            self._step(close={})
