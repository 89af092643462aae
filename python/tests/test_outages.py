"""What a program is told while its scheduler is cut off or frozen. The scheduler here has never reached a broker."""

import os
import pickle
import signal
import socket
import subprocess
import time
import unittest
from pathlib import Path
from typing import ClassVar, TypeVar
from unittest import mock

import rig

import sublet
from sublet import _transport

Resource = TypeVar("Resource", sublet.Client, socket.socket)

LONE, NO_BROKER = (f"127.0.0.1:{rig.PLAN['port'] + i}" for i in (3, 4))


class Outages(unittest.TestCase):
    scheduler: ClassVar[subprocess.Popen[bytes]]

    @classmethod
    def setUpClass(cls) -> None:
        flags = {"certs": rig.CERTS["s0"], "brokers": NO_BROKER, "data": f"{rig.PLAN['data']}/lone", "listen": LONE}
        key = Path(rig.PLAN["data"], "secrets.key")
        key.write_text("5e" * 32)
        cls.scheduler = rig.run("lone", flags | {"secrets-key": str(key)})
        cls.addClassCleanup(cls.scheduler.wait)
        cls.addClassCleanup(cls.scheduler.kill)

    def setUp(self) -> None:
        self.ads = self.enter(sublet.Client(LONE, rig.CERTS["ads"], patience=90))

    def enter(self, resource: Resource) -> Resource:
        self.addCleanup(resource.close)
        return resource

    def test_what_may_be_out_of_date_says_so(self) -> None:
        with self.assertLogs("sublet", "WARNING") as log:
            self.assertEqual(list(self.ads.jobs(name="no such")), [])
            job = self.ads.submit(["work"], name="stale")
            with self.assertRaisesRegex(sublet.WaitTimeout, "may be out of date") as caught:
                self.ads.wait(job, timeout=0)
            records: list[sublet.Job | sublet.Task | sublet.UsageReport] = [
                job,
                self.ads.job(job),
                *self.ads.jobs(name="stale"),
                *self.ads.tasks(job),
                self.ads.usage(),
            ]
        self.assertEqual(["not in touch with the ledger" in record.stale for record in records], [True] * 5)
        self.assertTrue(rig.given(caught.exception.job).stale)
        self.assertEqual(len(log.output), 1)
        ended = self.ads.wait(self.ads.cancel(job), check=False)
        self.assertEqual([ended.stale, *(task.stale for task in self.ads.tasks(job))], ["", ""])

    def test_a_wait_ends_at_its_timeout_while_the_scheduler_is_frozen(self) -> None:
        job = self.ads.submit(["work"])
        self.scheduler.send_signal(signal.SIGSTOP)
        self.addCleanup(self.scheduler.send_signal, signal.SIGCONT)
        os.waitpid(self.scheduler.pid, os.WUNTRACED)
        for given, stale in (job, "no scheduler answered in time"), (job.id, None):
            began = time.monotonic()
            with self.assertRaisesRegex(sublet.WaitTimeout, "no scheduler answered in time") as caught:
                self.ads.wait(given, timeout=0.1)
            self.assertLess(time.monotonic() - began, _transport._SILENCE)
            seen = pickle.loads(pickle.dumps(caught.exception)).job
            self.assertEqual(seen and seen.stale, stale)

    def test_short_waits_get_past_a_silent_scheduler(self) -> None:
        job = self.ads.cancel(self.ads.submit(["work"]))
        silent = self.enter(socket.create_server(("127.0.0.1", 0)))
        client = self.enter(sublet.Client([f"127.0.0.1:{silent.getsockname()[1]}", LONE], rig.CERTS["ads"]))

        def has_ended() -> sublet.Job | None:
            try:
                return client.wait(job.id, timeout=0, check=False)
            except sublet.WaitTimeout:
                return None

        self.assertEqual(rig.until("a wait sees the end", has_ended).state, "cancelled")
        self.assertRaises(sublet.NotFound, client.wait, job.id + 1_000_000, timeout=float("inf"))

    def test_every_failure_of_a_call_with_a_key_gives_that_key(self) -> None:
        client = self.enter(sublet.Client(NO_BROKER, rig.CERTS["ads"], patience=0))
        for sizes in [2 << 20], [600 << 10] * 2:  # One is uploaded as it is read, and the others once they are found not to fit.
            with self.assertRaises(sublet.Unavailable) as caught:
                client.submit(["work"], files={f"part{i}": bytes(size) for i, size in enumerate(sizes)}, key="mine")
            self.assertEqual(caught.exception.key, "mine")
        with self.assertRaises(sublet.Unavailable) as caught:
            client.retry(1)
        self.assertTrue(caught.exception.key)

    def test_a_late_copy_of_a_request_undoes_no_later_call(self) -> None:
        with mock.patch.object(_transport, "_post", wraps=_transport._post) as sent:
            self.ads.delete_secret("token")
        self.ads.set_secret("token", "new")
        for late in sent.call_args_list:
            _transport._post(*late.args)
        self.assertEqual([secret.name for secret in self.ads.secrets()], ["token"])
