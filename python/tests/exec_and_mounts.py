"""Client.exec and mounts, on a real agent. examples/exec_test.go runs this in its cluster."""

import errno
import io
import os
import time
import unittest
from unittest import mock

import sublet


class Failing(io.BytesIO):
    def read1(self, size: int | None = -1) -> bytes:
        if data := super().read1(size):
            return data
        raise OSError(errno.EIO, "a bad disk")


class Exec(unittest.TestCase):
    client: sublet.Client
    task: sublet.Task

    @classmethod
    def setUpClass(cls) -> None:
        cls.client = sublet.Client()
        cls.addClassCleanup(cls.client.close)
        job = cls.client.submit(["sleep", 1000], cpu=0.1, memory="64Mi", env={"WORD": "hello"})
        cls.addClassCleanup(cls.client.cancel, job)
        while not (running := list(cls.client.tasks(job, state="running"))):
            time.sleep(0.1)
        cls.task = running[0]

    def test_both_outputs_and_the_exit_code_come_back(self) -> None:
        done = self.client.exec(self.task, ["sh", "-c", "cat; echo $WORD; echo aside >&2; exit 3"])
        self.assertEqual((done.returncode, done.stdout, done.stderr), (3, b"hello\n", b"aside\n"))

    def test_a_large_input_is_streamed_through_a_slow_command(self) -> None:
        data, out = os.urandom(2 << 20), io.BytesIO()
        self.client.exec(self.task, ["sh", "-c", "sleep 0.2; cat"], stdin=io.BytesIO(data), stdout=out).check_returncode()
        self.assertTrue(out.getvalue() == data)

    def test_a_terminal_has_the_size_that_was_asked_for(self) -> None:
        self.assertEqual(self.client.exec(self.task, ["stty", "size"], terminal=(100, 30)).stdout, b"30 100\r\n")

    def test_an_input_that_fails_is_an_error(self) -> None:
        with self.assertRaisesRegex(OSError, "a bad disk"):
            self.client.exec(self.task, ["wc", "-c"], stdin=Failing(b"part"))

    def test_an_interrupt_that_ends_a_pipe_gives_the_command_no_end_of_input(self) -> None:
        read, write = os.pipe()

        class Interrupted(io.BytesIO):
            def write(self, _: object) -> int:
                os.close(write)
                time.sleep(0.5)
                raise KeyboardInterrupt

        with open(read, "rb") as pipe, mock.patch("sublet._exec._SIGNAL_LAG", 60, create=True), self.assertRaises(KeyboardInterrupt):
            self.client.exec(self.task, ["sh", "-c", "echo began; cat; touch whole"], stdin=pipe, stdout=Interrupted())
        self.assertEqual(self.client.exec(self.task, ["test", "-e", "whole"]).returncode, 1)

    def test_bad_arguments_are_refused_by_name(self) -> None:
        bad: dict[str, object] = {"task": 1, "command": [], "stdin": "text", "stdout": io.StringIO(), "terminal": True}
        for field, value in bad.items():
            with self.subTest(field), self.assertRaisesRegex(sublet.InvalidArgument, field + ": "):
                self.client.exec(**{"task": self.task, "command": ["true"], field: value})  # type: ignore[arg-type]


class Mounts(unittest.TestCase):
    def test_a_job_reads_a_mount_and_a_bad_one_is_refused(self) -> None:
        with sublet.Client() as client:
            script = "echo 42 >/out/answer; cat /in/answer; ! touch /in/other"
            shared = os.environ["SHARED"]
            job = client.submit(["sh", "-c", script], cpu=0.1, memory="64Mi", mounts=[f"{shared}:/out", f"{shared}:/in:ro"])
            self.assertEqual([result.stdout for result in client.results(job)], [b"42\n"])
            with self.assertRaisesRegex(sublet.InvalidArgument, "mounts: 'data' is not"):
                client.submit(["true"], mounts=["data"])
            with self.assertRaisesRegex(sublet.InvalidArgument, r"mounts\[0\].target"):
                client.submit(["true"], mounts=["/data:/proc"])


if __name__ == "__main__":
    unittest.main()
