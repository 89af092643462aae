"""What save does to the folder that it writes in. These need no cluster."""

import io
import os
import subprocess
import sys
import tarfile
import tempfile
import unittest
from pathlib import Path

import sublet
from sublet import _save


class Save(unittest.TestCase):
    def setUp(self) -> None:
        folder = tempfile.TemporaryDirectory()
        self.addCleanup(folder.cleanup)
        self.to = Path(folder.name, "model")

    def test_the_draft_of_a_killed_save_goes_with_the_next(self) -> None:
        killed = "import os, pathlib, sys, sublet; sublet._save.save('model', False, pathlib.Path(sys.argv[1]), lambda _: os._exit(9))"
        self.assertEqual(subprocess.run([sys.executable, "-c", killed, self.to], check=False).returncode, 9)
        _save.save("model", False, self.to, lambda write: write(b"whole"))
        self.assertEqual(os.listdir(self.to.parent), ["model"])

    def test_only_a_success_replaces_an_older_file(self) -> None:
        _save.save("model", False, self.to, lambda write: write(b"old"), succeeded=False)
        with self.assertRaisesRegex(sublet.InvalidArgument, "did not succeed"):
            _save.save("model", False, self.to, lambda write: write(b"half"), succeeded=False)
        self.assertEqual(self.to.read_bytes(), b"old")

    def test_a_named_pipe_is_not_replaced(self) -> None:
        os.mkfifo(self.to)
        with self.assertRaisesRegex(sublet.InvalidArgument, "not a regular file"):
            _save.save("model", False, self.to, lambda write: write(b"new"))
        self.assertTrue(self.to.is_fifo())

    def test_a_private_file_stays_private(self) -> None:
        self.to.touch(0o600)
        _save.save("model", False, self.to, lambda write: write(b"new"))
        self.assertEqual((self.to.read_bytes(), self.to.stat().st_mode & 0o777), (b"new", 0o600))

    def test_a_folder_is_private_if_the_tasks_was_or_the_one_that_it_replaces(self) -> None:
        def mode_saved(top: str) -> int:
            packed, entry = io.BytesIO(), tarfile.TarInfo("key")
            entry.pax_headers = {"SUBLET.top": top}
            with tarfile.open(fileobj=packed, mode="w") as archive:
                archive.addfile(entry)
            _save.save("keys/", True, self.to / top, lambda write: write(packed.getvalue()))
            return (self.to / top).stat().st_mode & 0o777

        (self.to / "755").mkdir(0o700, parents=True)
        self.assertEqual((mode_saved("700"), mode_saved("755")), (0o700, 0o700))
