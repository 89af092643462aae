"""What the scheduler says of jobs, tasks and usage. Each record is a snapshot."""

from dataclasses import dataclass, field
from datetime import date, datetime, timezone
from typing import Any, Literal, cast

JSON = dict[str, Any]
JobState = Literal["waiting", "queued", "running", "succeeded", "failed", "cancelled"]
TaskState = Literal["queued", "starting", "running", "succeeded", "failed", "cancelled"]

_FINAL = ("succeeded", "failed", "cancelled")
_NO_CAUSE = "CAUSE_UNSPECIFIED"


@dataclass(frozen=True)
class Estimate:
    """When a job should end, going by its tasks' run times, the work ahead of it, and the pool's outlook."""

    finish: datetime | None
    """None if it can't end as things are, as when nothing is lent."""
    lower_bound: bool
    """It may end much later: the run time of its tasks, or of a job that it waits for, is not known yet."""
    due: datetime | None
    """The earliest finish_by of this job and of those that wait for it."""
    at_risk: bool
    window: str = ""
    """For people: the first of the pool's windows with a lower cap that should hold it up. Empty if none should."""
    window_from: datetime | None = None
    """None once that has begun."""
    window_until: datetime | None = None


@dataclass(frozen=True)
class Job:
    """Tasks that were submitted together. tasks is their number, and the next five count those in each state."""

    id: int
    name: str
    owner: str
    team: str
    state: JobState
    tasks: int
    queued: int
    running: int
    succeeded: int
    failed: int
    cancelled: int
    after: tuple[int, ...]
    """The jobs that it still waits for."""
    cancelled_by: int | None
    """The job that it waited for and that did not succeed, if that is why it was cancelled."""
    outputs: tuple[str, ...]
    """As they were submitted, with any {index}."""
    submitted_at: datetime | None
    started_at: datetime | None
    finished_at: datetime | None
    stale: str = ""
    """Why this may be out of date, or empty if it was current. One that is done is never in doubt."""
    first_index: int = 0
    reruns: int = 0
    """How often a retry has queued its tasks again."""
    finish_by: datetime | None = None
    estimate: Estimate | None = field(default=None, compare=False)
    """None once it is done."""
    pack_outputs: bool = False
    """Some of its outputs are folders or globs."""

    @property
    def done(self) -> bool:
        return self.state in _FINAL


@dataclass(frozen=True)
class End:
    """How a container ended."""

    reason: str
    """Such as exited, over_memory, bad_output or reclaimed_cpu."""
    exit_code: int
    detail: str
    """For people. Its wording may change."""
    cause: str = ""
    """What narrows the reason, such as missing_output for bad_output. Most ends have none."""

    def __str__(self) -> str:
        text = f"exit code {self.exit_code}" if self.reason == "exited" else self.reason
        return f"{text}: {self.detail}" if self.detail else text


@dataclass(frozen=True)
class Task:
    """One piece of a job. It takes a new container after each kill and for each retry."""

    id: int
    job: int
    index: int
    state: TaskState
    kills: int
    retries: int
    node: str
    container: str
    """Its newest, or empty if it has not run."""
    end: End | None
    """Of the last container that ended."""
    started_at: datetime | None
    finished_at: datetime | None
    stale: str = ""
    """As for a job."""

    @property
    def done(self) -> bool:
        return self.state in _FINAL


@dataclass(frozen=True)
class Secret:
    """All that is ever shown of a secret."""

    name: str
    team: str
    set_by: str
    set_at: datetime | None


@dataclass(frozen=True)
class ResourceTime:
    core_hours: float
    gib_hours: float


@dataclass(frozen=True)
class Usage:
    """A sum over the containers that have ended. Of day, team and job, only those that were asked for are set."""

    day: date | None
    team: str | None
    job: int | None
    job_name: str
    delivered: ResourceTime
    lost: ResourceTime
    """Used by containers that were killed through no fault of their own."""
    idle: ResourceTime | None
    """What the pool's services left idle. None in a sum for one team or job."""


@dataclass(frozen=True)
class UsageReport:
    rows: tuple[Usage, ...]
    total: Usage
    stale: str = ""
    """Why containers may have ended that are not in the sums yet, or empty."""


def _word(prefix: str, name: str) -> str:
    return name.removeprefix(prefix).lower()


def _time(text: str | None) -> datetime | None:
    if not text:
        return None
    whole, _, fraction = text.removesuffix("Z").partition(".")  # Before 3.11, fromisoformat takes no nanoseconds.
    return datetime.fromisoformat(whole).replace(microsecond=int(fraction[:6].ljust(6, "0")), tzinfo=timezone.utc)


def job_from(m: JSON, stale: str) -> Job:
    state = cast(JobState, _word("JOB_STATE_", m["state"]))
    return Job(
        id=int(m["id"]),
        name=m["name"],
        owner=m["owner"],
        team=m["team"],
        state=state,
        tasks=m["tasks"],
        queued=m["queued"],
        running=m["running"],
        succeeded=m["succeeded"],
        failed=m["failed"],
        cancelled=m["cancelled"],
        after=tuple(map(int, m["after"])),
        cancelled_by=int(m["cancelled_by"]) or None,
        outputs=tuple(m["outputs"]),
        pack_outputs=m.get("pack_outputs", False),
        submitted_at=_time(m.get("submitted_at")),
        started_at=_time(m.get("started_at")),
        finished_at=_time(m.get("finished_at")),
        stale="" if state in _FINAL else stale,
        first_index=m.get("first_index", 0),
        reruns=m.get("reruns", 0),
        finish_by=_time(m.get("finish_by")),
        estimate=_estimate_from(m.get("estimate")),
    )


def _estimate_from(m: JSON | None) -> Estimate | None:
    if m is None:
        return None
    window = m.get("window", ""), _time(m.get("window_from")), _time(m.get("window_until"))
    return Estimate(_time(m.get("finish")), m["lower_bound"], _time(m.get("due")), m["at_risk"], *window)


def _end_from(m: JSON | None) -> End | None:
    if not m or m["reason"] == "REASON_UNSPECIFIED":
        return None
    cause = m["cause"]
    return End(_word("REASON_", m["reason"]), m["exit_code"], m["detail"], "" if cause == _NO_CAUSE else _word("CAUSE_", cause))


def task_from(m: JSON, stale: str, first_index: int = 0) -> Task:
    state = cast(TaskState, _word("TASK_STATE_", m["state"]))
    return Task(
        id=int(m["id"]),
        job=int(m["job"]),
        index=first_index + int(m["id"]) - int(m["job"]),
        state=state,
        kills=m["kills"],
        retries=m["retries"],
        node=m["node"],
        container=m["last_container"],
        end=_end_from(m.get("end")),
        started_at=_time(m.get("started_at")),
        finished_at=_time(m.get("finished_at")),
        stale="" if state in _FINAL else stale,
    )


def secret_from(m: JSON) -> Secret:
    return Secret(m["name"], m["team"], m["set_by"], _time(m["set_at"]))


def _resource_time(m: JSON | None) -> ResourceTime:
    return ResourceTime(float(m["core_hours"]), float(m["gib_hours"])) if m else ResourceTime(0.0, 0.0)


def usage_from(m: JSON) -> Usage:
    return Usage(
        day=date.fromisoformat(m["day"]) if m["day"] else None,
        team=m["team"] or None,
        job=int(m["job"]) or None,
        job_name=m["job_name"],
        delivered=_resource_time(m.get("delivered")),
        lost=_resource_time(m.get("lost")),
        idle=None if m.get("idle") is None else _resource_time(m["idle"]),
    )
