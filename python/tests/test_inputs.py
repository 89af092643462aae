"""What a call sends, and over what kind of link."""

import socket
import threading
import time
import unittest
from datetime import date, timedelta
from pathlib import Path
from unittest import mock

import rig
import sublet
from sublet import _transport


def slow_link(to, rate):
    """Returns a listener that passes connections on, with so many bytes a second towards the server."""
    listener = socket.create_server(("127.0.0.1", 0))

    def carry(source, sink, rate):
        try:
            while data := source.recv(1 << 16):
                time.sleep(len(data) / rate)
                sink.sendall(data)
        except OSError:
            pass
        sink.close()

    def accept():
        near, far = listener.accept()[0], socket.create_connection(to.split(":"))
        threading.Thread(target=carry, args=(far, near, float("inf")), daemon=True).start()
        carry(near, far, rate)

    threading.Thread(target=accept, daemon=True).start()
    return listener


class Inputs(unittest.TestCase):
    def sent(self, **options):
        with rig.client("ads") as client, mock.patch.object(_transport.Transport, "call", side_effect=EOFError) as call:
            with self.assertRaises(EOFError):
                client.submit(["work"], **options)
        return call.call_args.args[1]

    def test_a_file_lands_where_the_command_looks_for_it(self):
        for image, workdir, name, want in [("", "sub", "in", "sub/in"), ("", "/tmp/a", "./in", "a/in"), ("", "/srv", "/tmp/in", "in"), ("i", "/srv", "in", "in")]:
            self.assertEqual(self.sent(image=image, workdir=workdir, files={name: ""})["spec"]["files"][0]["path"], want)
        with self.assertRaisesRegex(sublet.InvalidArgument, "/srv/in would be outside /tmp"):
            self.sent(workdir="/srv", files={"in": ""})

    def test_no_file_replaces_another(self):
        for options in (
            {"files": {"x": "", "./x": ""}},
            {"files": {"x": "", "//x": ""}, "image": "i"},
            {"files": {"x": ""}, "tasks": [sublet.TaskInput(files={"/tmp/x": ""})]},
        ):
            with self.assertRaisesRegex(sublet.InvalidArgument, "two files would both be"):
                self.sent(**options)

    def test_odd_arguments_are_refused_by_name(self):
        with rig.client("ads") as client:
            for field, call in (
                ("tasks", lambda: client.submit(["work"], tasks=3)),
                ("stdin", lambda: client.submit(["work"], stdin=Path("a\0b"))),
                ("name", lambda: client.file(mock.Mock(spec=sublet.Task, done=True, index=0, job=1, container="c"), "")),
            ):
                with self.subTest(field), self.assertRaisesRegex(sublet.InvalidArgument, f"^{field}: "):
                    call()

    def test_an_empty_stdin_replaces_the_jobs(self):
        tasks = [sublet.TaskInput(stdin=""), sublet.TaskInput(), sublet.TaskInput(stdin="own")]
        self.assertEqual(self.sent(stdin="the job's", tasks=tasks)["tasks"], [{"empty_stdin": True}, {}, {"stdin": "b3du"}])
        rig.leader()
        with rig.client("ads") as client:
            self.assertEqual(client.submit(["work"], stdin="the job's", tasks=tasks, cpu=1000).tasks, len(tasks))

    def test_an_argument_of_the_wrong_type_is_named(self):
        rig.leader()
        with rig.client("ads") as client:
            job = client.submit(["work"], cpu=1000)
            self.assertRaises(sublet.WaitTimeout, client.wait, job, timeout=timedelta(0))
            for field, call in {
                "timeout": lambda: client.wait(job, timeout="1"),
                "first": lambda: client.usage(first="2027-01-01"),
                "since": lambda: client.jobs(since=date(2027, 1, 1)),
                "state": lambda: client.jobs(state=None),
                "task": lambda: client.file(job, "x"),
            }.items():
                self.assertRaisesRegex(sublet.InvalidArgument, field, call)

    def test_a_large_job_gets_through_a_slow_link(self):
        tasks = [sublet.TaskInput(stdin=bytes(1_000_000))] * 12
        with slow_link(rig.ADDRESSES[rig.leader()], 1.5e6) as link:
            with sublet.Client(f"127.0.0.1:{link.getsockname()[1]}", rig.CERTS["ads"], patience=0) as client:
                self.assertEqual(client.submit(["work"], tasks=tasks, cpu=1000).tasks, len(tasks))
