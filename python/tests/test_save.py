"""What save does to the folder that it writes in. These need no cluster."""

import os
import subprocess
import sys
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
