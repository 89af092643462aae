"""What a call sends, and over what kind of link."""

import os
import socket
import tempfile
import threading
import time
import unittest
from collections.abc import Callable
from datetime import date, timedelta
from pathlib import Path
from typing import Any
from unittest import mock

import rig

import sublet
from sublet import _transport, _upload
from sublet._records import JSON


def slow_link(to: str, rate: float) -> socket.socket:
    """Returns a listener that passes connections on, with so many bytes a second towards the server."""
    listener = socket.create_server(("127.0.0.1", 0))

    def carry(source: socket.socket, sink: socket.socket, rate: float) -> None:
        try:
            while data := source.recv(1 << 16):
                time.sleep(len(data) / rate)
                sink.sendall(data)
        except OSError:
            pass
        sink.close()

    def accept() -> None:
        host, port = to.split(":")
        near, far = listener.accept()[0], socket.create_connection((host, int(port)))
        threading.Thread(target=carry, args=(far, near, float("inf")), daemon=True).start()
        carry(near, far, rate)

    threading.Thread(target=accept, daemon=True).start()
    return listener


class Inputs(unittest.TestCase):
    def sent(self, **options: Any) -> JSON:
        with (
            rig.client("ads") as client,
            mock.patch.object(_transport.Transport, "call", side_effect=EOFError) as call,
            self.assertRaises(EOFError),
        ):
            client.submit(["work"], **options)
        request: JSON = call.call_args.args[1]
        return request

    def test_a_plain_job_has_no_field_that_an_older_scheduler_refuses(self) -> None:
        self.assertFalse({"patience", "node_selector", "spread_zones", "ports"} & self.sent()["spec"].keys())

    def test_only_a_folder_or_a_glob_has_the_field_that_an_older_scheduler_refuses(self) -> None:
        self.assertEqual(["pack_outputs" in self.sent(outputs=[name])["spec"] for name in ("p1", "p*", "out/")], [False, True, True])

    def test_a_file_lands_where_the_command_looks_for_it(self) -> None:
        for image, workdir, name, want in [
            ("", "sub", "in", "sub/in"),
            ("", "/tmp/a", "./in", "a/in"),
            ("", "/srv", "/tmp/in", "in"),
            ("i", "/srv", "in", "in"),
        ]:
            self.assertEqual(self.sent(image=image, workdir=workdir, files={name: ""})["spec"]["files"][0]["path"], want)
        with self.assertRaisesRegex(sublet.InvalidArgument, "/srv/in would be outside /tmp"):
            self.sent(workdir="/srv", files={"in": ""})

    def test_no_file_replaces_another(self) -> None:
        for options in (
            {"files": {"x": "", "./x": ""}},
            {"files": {"x": "", "//x": ""}, "image": "i"},
            {"files": {"x": ""}, "tasks": [sublet.TaskInput(files={"/tmp/x": ""})]},
        ):
            with self.assertRaisesRegex(sublet.InvalidArgument, "two files would both be"):
                self.sent(**options)

    def test_odd_arguments_are_refused_by_name(self) -> None:
        with rig.client("ads") as client:
            calls: dict[str, Callable[[], object]] = {
                "tasks": lambda: client.submit(["work"], tasks=3),  # type: ignore[arg-type]
                "stdin": lambda: client.submit(["work"], stdin=Path("a\0b")),
                "name": lambda: client.file(mock.Mock(spec=sublet.Task, done=True, index=0, job=1, container="c"), ""),
            }
            for field, call in calls.items():
                with self.subTest(field), self.assertRaisesRegex(sublet.InvalidArgument, f"^{field}: "):
                    call()

    def test_an_empty_stdin_replaces_the_jobs(self) -> None:
        tasks = [sublet.TaskInput(stdin=""), sublet.TaskInput(), sublet.TaskInput(stdin="own")]
        self.assertEqual(self.sent(stdin="the job's", tasks=tasks)["tasks"], [{"empty_stdin": True}, {}, {"stdin": "b3du"}])
        rig.leader()
        with rig.client("ads") as client:
            self.assertEqual(client.submit(["work"], stdin="the job's", tasks=tasks, cpu=1000).tasks, len(tasks))

    def test_an_argument_of_the_wrong_type_is_named(self) -> None:
        rig.leader()
        with rig.client("ads") as client:
            job = client.submit(["work"], cpu=1000)
            self.assertRaises(sublet.WaitTimeout, client.wait, job, timeout=timedelta(0))
            calls: dict[str, Callable[[], object]] = {
                "timeout": lambda: client.wait(job, timeout="1"),  # type: ignore[arg-type]
                "first": lambda: client.usage(first="2027-01-01"),  # type: ignore[arg-type]
                "since": lambda: client.jobs(since=date(2027, 1, 1)),  # type: ignore[arg-type]
                "state": lambda: client.jobs(state=None),  # type: ignore[arg-type]
                "task": lambda: client.file(job, "x"),  # type: ignore[arg-type]
            }
            for field, call in calls.items():
                self.assertRaisesRegex(sublet.InvalidArgument, field, call)

    def test_a_large_job_gets_through_a_slow_link(self) -> None:
        tasks = [sublet.TaskInput(stdin=bytes(1_000_000))] * 12
        with (
            slow_link(rig.ADDRESSES[rig.leader()], 1.5e6) as link,
            sublet.Client(f"127.0.0.1:{link.getsockname()[1]}", rig.CERTS["ads"], patience=0) as client,
        ):
            self.assertEqual(client.submit(["work"], tasks=tasks, cpu=1000).tasks, len(tasks))


class Uploads(unittest.TestCase):
    def numbers_sent(self, offers: list[JSON]) -> list[str | None]:
        """Uploads two chunks to a scheduler that adds those to its answers."""
        sent: list[str | None] = []

        def call(method: str, request: JSON) -> JSON:
            if method.endswith("HasChunk"):
                return {"stored": False} | offers.pop(0)
            sent.append(request.get("upload"))
            return {}

        uploader = _upload.Uploader(call, "ads")
        uploader.send("files", b"one")
        uploader.send("files", b"two")
        uploader.finish({"spec": {"files": []}})
        return sent

    def test_all_chunks_have_the_first_number_that_was_offered(self) -> None:
        self.assertEqual(self.numbers_sent([{"new_upload": number} for number in "789"]), ["7", "7"])

    def test_a_scheduler_that_offers_no_number_gets_none(self) -> None:
        self.assertEqual(self.numbers_sent([{}, {}, {}]), [None, None])


class Changes(unittest.TestCase):
    def upload(self, source: str, length: int) -> None:
        """Rewrites a file of 20 MiB in place, to some length, when its first chunk has been read."""
        with tempfile.TemporaryDirectory() as folder:
            table = Path(folder, "table")
            table.write_bytes(bytes(20 << 20))
            os.utime(table, (0, 0))

            def call(_method: str, _request: JSON) -> JSON:
                if table.stat().st_mtime == 0:
                    table.write_bytes(b"x" * length)
                return {"stored": True}

            _upload.Uploader(call, "ads").read("files", Path(folder, source))

    def test_a_file_that_changes_during_its_upload_is_refused(self) -> None:
        for source in "table", ".":
            for length in 10 << 20, 20 << 20, 21 << 20:
                with self.subTest(source=source, length=length), self.assertRaisesRegex(sublet.InvalidArgument, "table has changed"):
                    self.upload(source, length)
