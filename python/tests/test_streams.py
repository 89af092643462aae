"""How the client treats its caller's files and threads. These need no cluster."""

import os
import threading
import time
import unittest
from datetime import timedelta
from typing import BinaryIO, cast
from unittest import mock

from sublet import _exec, _options, _turns


class Streams(unittest.TestCase):
    def test_a_pause_in_a_pipe_that_does_not_block_is_no_end(self) -> None:
        reader, writer = os.pipe()
        os.set_blocking(reader, False)
        later = threading.Timer(0.1, os.write, (writer, b"late"))
        later.start()
        with open(reader, "rb") as source:
            self.assertEqual(_exec._read_some(source), b"late")
            later.join()
            os.close(writer)
            self.assertEqual(_exec._read_some(source), b"")

    def test_a_write_that_returns_none_has_taken_all(self) -> None:
        file = mock.Mock()
        file.write.side_effect = [None]
        _exec._write_all(cast(BinaryIO, file), b"hi")
        file.write.assert_called_once_with(b"hi")

    def test_a_keyed_submission_may_be_due_already(self) -> None:
        self.assertTrue(_options.finish_by(timedelta(hours=-1), keyed=True))

    def test_a_thread_that_asks_again_goes_behind_one_that_waits(self) -> None:
        turns, served = _turns.Turns(1), threading.Event()

        def wait() -> None:
            with turns.take():
                served.set()

        with turns.take():
            threading.Thread(target=wait).start()
            while not turns._line:
                time.sleep(0.001)
        with turns.take():
            self.assertTrue(served.is_set())
