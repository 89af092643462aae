"""Folders, large files and secrets, on the cluster that the environment names."""

import hashlib
import io
import os
import tarfile
import tempfile
import unittest
from dataclasses import replace
from pathlib import Path
from typing import Any

import sublet
from sublet import _save

SMALL: dict[str, Any] = {"cpu": 0.1, "memory": "64Mi"}


def tree(top: Path) -> dict[Path, object]:
    def content(path: Path) -> object:
        return path.readlink() if path.is_symlink() else path.is_file() and hashlib.sha256(path.read_bytes()).digest()

    return {path.relative_to(top): (path.lstat().st_mode, path.lstat().st_nlink, content(path)) for path in top.rglob("*")}


class Data(unittest.TestCase):
    def setUp(self) -> None:
        self.client, self.dir = sublet.Client(), Path(tempfile.mkdtemp(dir="."))
        self.addCleanup(self.client.close)

    def test_a_large_folder_comes_back_as_it_went(self) -> None:
        source = self.dir / "source"
        (source / "deep/empty").mkdir(parents=True)
        (source / "deep/large").write_bytes(os.urandom(17 << 20))
        (source / "ünï").touch(0o750)
        (source / "link").symlink_to("/no/where")
        (source / "near").symlink_to("deep/large")
        (source / "again").hardlink_to(source / "ünï")
        options = SMALL | {"files": {"in": source}, "outputs": ["in/", "in/deep/large", "in/*ar"], "key": "once"}
        job = self.client.wait(self.client.submit(["true"], **options))
        self.assertEqual(self.client.submit(["true"], **options).id, job.id)
        (task,) = self.client.tasks(job)
        for name, to in zip(job.outputs, ("back", "large", "matches"), strict=True):
            self.client.save(task, name, self.dir / to)
        self.assertEqual(tree(self.dir / "back"), tree(source))
        self.assertTrue((self.dir / "large").read_bytes() == (source / "deep/large").read_bytes())
        self.assertEqual(os.listdir(self.dir / "matches"), ["near"])
        self.assertTrue((self.dir / "matches/near").read_bytes() == (source / "deep/large").read_bytes())
        self.assertRaisesRegex(sublet.InvalidArgument, "is there already", self.client.save, task, "in/", source)

    def test_a_glob_that_takes_a_dangling_link_fails_its_task_and_keeps_all_matches(self) -> None:
        job = self.client.submit(["sh", "-c", "echo 1 >m-file; ln -s /no/where m-link"], outputs=["m-*"], **SMALL)
        (task,) = self.client.tasks(self.client.wait(job, check=False))
        self.assertEqual(task.end and task.end.reason, "bad_output")
        self.client.save(task, "m-*", self.dir / "m")
        self.assertEqual(((self.dir / "m/m-file").read_text(), os.readlink(self.dir / "m/m-link")), ("1\n", "/no/where"))

    def test_files_that_fit_only_one_by_one_go_to_the_store(self) -> None:
        for shared, count in ((600_000, 1), (0, 16)):
            parts = [os.urandom(900_000) for _ in range(count)]
            tasks = [sublet.TaskInput(files={"own": part}) for part in parts]
            job = self.client.submit(["sha256sum", "own"], tasks=tasks, files={"shared": bytes(shared)}, **SMALL)
            self.assertEqual([r.stdout[:64].decode() for r in self.client.results(job)], [hashlib.sha256(p).hexdigest() for p in parts])

    def test_a_task_that_was_killed_or_never_began_has_no_whole_result(self) -> None:
        killed = self.client.submit(["sh", "-c", "echo half >f; kill -ABRT $$"], outputs=["f"], **SMALL)
        with self.assertRaises(sublet.Truncated) as cut:
            next(self.client.results(killed, check=False)).file("f")
        self.assertEqual(cut.exception.data, b"half\n")
        with self.assertRaisesRegex(sublet.Truncated, "nothing is saved") as cut:
            self.client.save(next(iter(self.client.tasks(killed))), "f", "unsaved")
        self.assertEqual((cut.exception.data, Path("unsaved").exists()), (b"", False))
        with self.assertRaisesRegex(sublet.NotFound, "has not run"):
            _ = next(self.client.results(self.client.submit(["no-such-program"], **SMALL), check=False)).stdout
        cancelled = replace(next(iter(self.client.tasks(killed))), end=sublet.End("stopped", 137, "", "never_began"))
        with self.assertRaisesRegex(sublet.NotFound, "has not run"):
            self.client.logs(cancelled)

    def test_no_archive_writes_through_a_link(self) -> None:
        packed, link = io.BytesIO(), tarfile.TarInfo("link")
        link.type, link.linkname = tarfile.SYMTYPE, str(self.dir.absolute())
        with tarfile.TarFile(mode="w", fileobj=packed) as archive:
            archive.addfile(link)
            archive.addfile(tarfile.TarInfo("link/made"))
        self.assertRaisesRegex(
            sublet.Error, "link/made", _save.save, "out/", True, self.dir / "out", lambda write: write(packed.getvalue())
        )
        self.assertEqual(os.listdir(self.dir), [])

    def test_a_secret_is_a_variable_or_a_file(self) -> None:
        self.client.set_secret("token", "hunter2")
        job = self.client.submit(["sh", "-c", "echo $T $(cat f)"], secrets={"T": "token"}, secret_files={"f": "token"}, **SMALL)
        self.assertEqual(next(self.client.results(job)).stdout, b"hunter2 hunter2\n")
        self.assertEqual([(s.name, s.team) for s in self.client.secrets()], [("token", "example")])
        self.assertEqual([self.client.delete_secret("token") for _ in range(2)], [True, False])
        self.assertRaisesRegex(sublet.InvalidArgument, "has no secret token", self.client.submit, ["true"], secrets={"T": "token"})
