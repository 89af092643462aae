"""Input and results, on a real agent."""

import hashlib
import itertools
import random
import re
import tempfile
import time
import unittest
from pathlib import Path
from typing import TypedDict
from unittest import mock

import rig

import sublet
from sublet._records import JSON


class Request(TypedDict):
    cpu: float
    memory: str


SMALL: Request = {"cpu": 0.1, "memory": "64Mi"}


class Files(unittest.TestCase):
    def setUp(self) -> None:
        self.client = rig.client("ads")
        self.addCleanup(self.client.close)

    def test_each_task_gets_its_own_input_and_gives_its_own_results_through_a_failover(self) -> None:
        blobs = [random.Random(i).randbytes(1000 * i) for i in range(40)]
        with tempfile.TemporaryDirectory() as folder:
            script = Path(folder, "run")
            script.write_text('#!/bin/sh\ncat shared data/own - > all; sha256sum < all; printf "%s" "$SUBLET_TASK_INDEX $1 $WHO" >&2\n')
            script.chmod(0o700)
            tasks = [sublet.TaskInput([f"é $({i})"], {"WHO": -i}, {"data/own": blob}, f"in {i}") for i, blob in enumerate(blobs)]
            job = self.client.submit(["./run"], tasks=tasks, files={"run": script, "shared": "ünï"}, outputs=["all"], **SMALL)
        read = 0
        for i, result in enumerate(self.client.results(job, timeout=180)):
            if i == 10:
                rig.restart(rig.leader())
            want = "ünï".encode() + blobs[i] + f"in {i}".encode()
            self.assertEqual(result.file("all"), want)
            self.assertEqual(result.stdout.split()[0].decode(), hashlib.sha256(want).hexdigest())
            self.assertEqual(result.stderr.decode(), f"{i} é $({i}) {-i}")
            read += 1
        self.assertEqual(read, len(blobs))

    def test_an_argument_arrives_as_it_was_given(self) -> None:
        for words in (["", " a  b ", "c\r", "#d", ""], ["two\nlines", "e"]):
            job = self.client.submit(["printf", "<%s>"], tasks=[[word] for word in words], **SMALL)
            self.assertEqual([r.stdout.decode() for r in self.client.results(job, timeout=180)], [f"<{word}>" for word in words])

    def test_a_large_file_comes_whole_and_a_cut_log_says_so(self) -> None:
        job = self.client.submit(["sh", "-c", "seq 1000000 | tee numbers"], outputs=["numbers"], labels={"log": "tail"}, **SMALL)
        [result] = self.client.results(job, timeout=180)
        want = "".join(f"{n}\n" for n in range(1, 1_000_001)).encode()
        self.assertTrue(result.file("numbers") == want)
        with self.assertRaises(sublet.Truncated) as caught:
            _ = result.stdout
        self.assertTrue(caught.exception.data and want.endswith(caught.exception.data))

    def test_a_failed_task_keeps_its_output_and_a_missing_file_is_not_an_empty_one(self) -> None:
        script = "[ $SUBLET_TASK_INDEX = 0 ] && exec touch out; echo broken >&2; exit 3"
        job = self.client.submit(["sh", "-c", script], array=2, outputs=["out"], retries=1, **SMALL)
        with self.assertRaisesRegex(sublet.JobFailed, r"index 1 \(exit code 3"):
            self.client.results(job, timeout=180)
        good, bad = self.client.results(job, check=False)
        self.assertEqual((good.file("out"), bad.stderr, bad.task.retries), (b"", b"broken\n", 1))
        with self.assertRaisesRegex(sublet.NotFound, "out of task 1"):
            bad.file("out")
        with self.assertRaisesRegex(sublet.NotFound, "not among the job's outputs"):
            good.file("other")

    def test_each_task_has_its_own_output_and_fails_without_it(self) -> None:
        job = self.client.submit(["sh", "-c", "echo result > part-0"], array=2, outputs=["part-{index}"], **SMALL)
        with self.assertRaisesRegex(sublet.JobFailed, r"index 1 \(bad_output.*part-1"):
            self.client.wait(job, timeout=180)
        good, bad = self.client.results(job, check=False)
        self.assertEqual([good.file("part-0"), good.file("part-{index}"), self.client.file(good.task, "part-{index}")], [b"result\n"] * 3)
        self.assertEqual([rig.given(result.task.end).cause for result in (good, bad)], ["", "missing_output"])
        self.assertRaises(sublet.NotFound, bad.file, "part-{index}")

    def test_logs_of_a_running_task(self) -> None:
        job = self.client.submit(["sh", "-c", "echo begun; sleep 600"], outputs=["out"], **SMALL)
        self.addCleanup(self.client.cancel, job)
        [task] = rig.until("it runs", lambda: list(self.client.tasks(job, state="running")))
        rig.until("it has spoken", lambda: self.client.logs(task) == b"begun\n")
        with self.assertRaisesRegex(sublet.NotFound, "no files yet"):
            self.client.file(task, "out")

    def test_logs_of_a_task_that_has_more_at_each_read(self) -> None:
        job = self.client.submit(["sh", "-c", "while echo line; do sleep 0.01; done"], **SMALL)
        self.addCleanup(self.client.cancel, job)
        [task] = rig.until("it runs", lambda: list(self.client.tasks(job, state="running")))
        rig.until("it has spoken", lambda: self.client.logs(task))
        call, reads = self.client._transport.call, itertools.count(1)

        def far_away(method: str, request: JSON) -> JSON:
            time.sleep(0.2)
            self.assertLess(next(reads), 20, "it follows the task")
            return call(method, request)

        with mock.patch.object(self.client._transport, "call", far_away):
            self.assertTrue(self.client.logs(task).startswith(b"line\n"))

    def test_the_manuals_example(self) -> None:
        example = rig.given(re.search(r"```python\n(.*?)```", Path("../../docs/python.md").read_text(), re.DOTALL))[1]
        with (
            mock.patch.dict("os.environ", SUBLET_SCHEDULER=",".join(rig.ADDRESSES), SUBLET_CERTS=rig.CERTS["maps"]),
            mock.patch("builtins.print") as printed,
        ):
            exec(example, {})  # noqa: S102 - The manual's code is what is tested.
        self.assertEqual([call.args for call in printed.call_args_list], [(0, b"a\nb\n"), (1, b"c\nd\n")])
