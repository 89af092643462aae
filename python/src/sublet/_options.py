"""The parts of a submission that say when a job's tasks run, and what follows a failure."""

from datetime import datetime, time, timedelta, timezone

from . import _spec
from ._errors import InvalidArgument
from ._records import JSON


def indexes(array: int | range | None) -> JSON:
    if not isinstance(array, range):
        return {"array": array or 1}
    if not array or array.step != 1 or array.start < 0:
        raise InvalidArgument(f"array: {array} must count up by 1, from 0 or more, and not be empty")
    return given(array=len(array), first_index=array.start or None)


def finish_by(when: datetime | time | timedelta | None, *, keyed: bool = False) -> str | None:
    """A time of day is its next occurrence. One with no zone, like such a datetime, is local. A keyed call may be a late repeat."""
    if when is None:
        return None
    now = datetime.now(timezone.utc)
    if isinstance(when, timedelta):
        when = now + when
    elif isinstance(when, time):
        when = datetime.combine(now.astimezone(when.tzinfo).date(), when)
        if when.astimezone(timezone.utc) <= now:
            when += timedelta(days=1)
    _spec.expect("finish_by", when, datetime)
    if when.astimezone(timezone.utc) <= now and not keyed:
        raise InvalidArgument(f"finish_by: {when} has passed")
    return when.astimezone(timezone.utc).isoformat()


def max_running(limit: int | None) -> int | None:
    if limit is not None and (not isinstance(limit, int) or limit < 1):
        raise InvalidArgument("max_running: must be a whole number of at least 1")
    return limit


def memory(field: str, amount: int | str | None) -> int | None:
    try:
        return None if amount is None else _spec.memory_bytes(amount)
    except InvalidArgument as error:
        raise InvalidArgument(field + str(error).removeprefix("memory")) from None


def given(**fields: object) -> JSON:
    """Leaves out those that are None. An older scheduler refuses a field that it does not know, even if that is null."""
    return {field: value for field, value in fields.items() if value is not None}
