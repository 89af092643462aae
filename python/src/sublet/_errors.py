"""What can go wrong. Each error keeps its text in args and the rest in attributes, so that it can be pickled."""

from ._records import Job, Task


class Error(Exception):
    """The base of every error of this package."""


class InvalidArgument(Error, ValueError):
    """The message names what is wrong. Nothing was changed."""


class CertificateError(Error):
    """The identity's folder can't be read, or it and the schedulers don't trust each other."""


class PermissionDenied(Error):
    """The certificate, or the team's policy, does not allow the call."""


class NotFound(Error, LookupError):
    """There is no such job or output, it is no longer kept, or it is someone else's."""


class AlreadyExists(Error):
    """The key names a job that was submitted with other arguments."""


class ResourceExhausted(Error):
    """The call met a limit. Nothing was changed."""


class Unavailable(Error):
    """No scheduler gave an answer in time. The call may have taken effect."""

    key: str | None = None
    """Set by submit and retry. Repeating the call with this key does its work only if that is yet to be done."""


class Truncated(Error):
    """An output is not whole: its task keeps only the tail, or was killed and may have left a file half written."""

    data: bytes
    """What is left."""


class JobFailed(Error):
    """The job ended, and not every task succeeded."""

    job: Job


class WaitTimeout(Error, TimeoutError):
    """The job has not been seen to end. It runs on."""

    job: Job | None
    """As it was last seen. None if wait had only its id, and no scheduler answered in time."""


class CallFailed(Error):
    """An Executor's call gave neither a result nor an exception that can be raised here."""

    task: Task | None = None
    """Set if that died, as by a crash or for want of memory."""


class RemoteTraceback(Exception):
    """The __cause__ of what an Executor's call has raised. Its text is the traceback from the task."""
