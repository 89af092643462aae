"""Writes a task's output to this machine. It gets its name only once all of it has come."""

import errno
import hashlib
import os
import posixpath
import tarfile
import tempfile
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import BinaryIO

from ._errors import Error, InvalidArgument


def is_archive(name: str) -> bool:
    """Whether an output of a job with pack_outputs is a folder or a glob."""
    return name.endswith("/") or "*" in name or "?" in name


def save(name: str, packed: bool, to: Path, read: Callable[[Callable[[bytes], object]], object], *, succeeded: bool = True) -> None:
    """read gives all of the output to the function that it is passed."""
    if packed and to.exists() and not (to.is_dir() and not any(to.iterdir())):
        raise InvalidArgument(f"to: {to} is there already, and {name} needs a new or empty folder")
    if not packed and to.exists() and not to.is_file():
        raise InvalidArgument(f"to: {to} is not a regular file, so it is not replaced")
    if not (packed or succeeded) and os.path.lexists(to):
        raise InvalidArgument(f"to: {to} is there already, and is not replaced by the file of a task that did not succeed")
    changed = [to.parent, *(folder.parent for folder in to.parents if not folder.exists())]
    to.parent.mkdir(parents=True, exist_ok=True)
    prefix = f".sublet-save-{hashlib.sha256(os.fsencode(to.name)).hexdigest()[:16]}-"
    with tempfile.TemporaryDirectory(dir=to.parent, prefix=prefix) as drafts:
        draft = Path(drafts, "file")
        with Path(drafts, "unlocked").open("wb") as lock:
            if _lock(lock):
                os.rename(lock.name, Path(drafts, "lock"))
            for other in to.parent.glob(prefix + "*"):
                with suppress(OSError), (other / "lock").open("r+b") as left:
                    if _lock(left):  # Its save was killed. It is removed with this one's drafts.
                        other.rename(Path(drafts, other.name))
            with draft.open("wb") as file:
                read(file.write)
            if packed:
                draft = _unpack(draft, Path(drafts, "folder"), whole=name.endswith("/"))
            with suppress(FileNotFoundError):  # Its owner may have closed what is there to others.
                draft.chmod(to.stat().st_mode & (0o3777 if packed else 0o777))
            for written in [draft, *(Path(top, each) for top, folders, files in os.walk(draft) for each in folders + files)]:
                _sync(written)
            os.replace(draft, to)
    for folder in changed:
        _sync(folder.resolve())


def _lock(file: BinaryIO) -> bool:
    """Returns False if another has the lock, or the system has none."""
    try:
        import fcntl

        fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except (ImportError, OSError):
        return False
    return True


def _sync(path: Path) -> None:
    if path.is_symlink() or not os.access(path, os.R_OK):  # The task gave it that mode.
        return
    opened = os.open(path, os.O_RDONLY)
    try:
        os.fsync(opened)
    except OSError as error:
        if error.errno != errno.EINVAL:  # That is a file system which has no sync for folders.
            raise
    finally:
        os.close(opened)


def _unpack(packed: Path, folder: Path, *, whole: bool) -> Path:
    """A task may leave a link to anywhere. So each entry must be new, and directly in a folder that the archive itself has made."""
    folder.mkdir()
    with tarfile.TarFile(packed) as archive:
        types = {"": tarfile.DIRTYPE}
        for entry in archive.getmembers():
            above, name = posixpath.split(entry.name)
            placed = types.get(above) == tarfile.DIRTYPE and name not in ("", ".", "..") and "//" not in entry.name
            if not placed or entry.name in types or entry.isdev() or (entry.islnk() and types.get(entry.linkname) != tarfile.REGTYPE):
                raise Error(f"the archive's entry {entry.name!r} is not one that a node makes")
            types[entry.name], entry.mode = entry.type, entry.mode & (0o3777 if entry.isdir() else 0o777)
            entry.uid, entry.gid = 0, 0  # They count only if root unpacks it.
        archive.extraction_filter = lambda entry, _: entry  # The default of Python 3.14 would refuse links, and change modes.
        archive.extractall(folder)
        for first in archive.getmembers()[:1] if whole else []:
            top = int(first.pax_headers.get("SUBLET.top", "777"), 8)
            withheld = (top >> 6 & 7) * 0o011 & ~top  # What the task's folder allowed only to its owner.
            folder.chmod(folder.stat().st_mode & 0o3777 & ~withheld)
    return folder
