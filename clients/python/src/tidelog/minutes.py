"""The log's time (rule X16): a number of minutes in proofs, and a `datetime` for people."""

from datetime import UTC, datetime, timedelta
from functools import lru_cache

from .untrusted import Json, as_number, require

UNIX_EPOCH, MINUTE = datetime(1970, 1, 1, tzinfo=UTC), timedelta(minutes=1)
LAST_MINUTE = (datetime.max.replace(tzinfo=UTC) - UNIX_EPOCH) // MINUTE

# The bound of a period: a `datetime` with a zone, or RFC 3339.
Time = datetime | str


def as_minute(value: object) -> int:
    require((minute := as_number(value)) <= LAST_MINUTE, "a time is after the year 9999")
    return minute


def minute_in(fields: Json) -> int | None:
    """That of a block, a leaf or a slot, if it has one."""
    return as_minute(fields["minute"]) if "minute" in fields else None


@lru_cache(maxsize=16)
def time_of(minute: int) -> datetime:
    return UNIX_EPOCH + minute * MINUTE


def in_rfc_3339(time: Time | None) -> str | None:
    if not isinstance(time, datetime):
        return time
    if time.utcoffset() is None:
        raise ValueError(f"{time} names no zone: give it a `tzinfo`, such as `datetime.UTC`")
    return time.astimezone(UTC).isoformat()
