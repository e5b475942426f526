"""The log's time (rule T3): a number in proofs, and a `datetime` for people."""

from datetime import UTC, datetime, timedelta
from functools import lru_cache
from typing import NamedTuple

from .untrusted import Json, as_number, as_object, require

UNIX_EPOCH, MILLISECOND = datetime(1970, 1, 1, tzinfo=UTC), timedelta(milliseconds=1)
LAST_MILLIS = (datetime.max.replace(tzinfo=UTC) - UNIX_EPOCH) // MILLISECOND
MINUTE_MILLIS = 60_000

# The bound of a period: a `datetime` with a zone, or RFC 3339.
Time = datetime | str


class SlotTime(NamedTuple):
    """The time of a slot in milliseconds since 1970, or 0 if it has none.

    It `is_exact` from protocol 5 on. If it `is_checked` too, voters have found it to be recent.
    """

    millis: int = 0
    is_exact: bool = False
    is_checked: bool = False

    def is_covered_by(self, last: "SlotTime") -> bool:
        """Whether an epoch whose last block has the time `last` can have such a slot."""
        return self.millis <= last.millis and self.is_exact <= last.is_exact


NO_TIME = SlotTime()


def as_millis(value: object) -> int:
    require((millis := as_number(value)) <= LAST_MILLIS, "a time is after the year 9999")
    return millis


def as_minute(value: object) -> int:
    """A time of protocol 3 or 4, in minutes."""
    return as_millis(as_number(value) * MINUTE_MILLIS) // MINUTE_MILLIS


def block_time(block: Json) -> SlotTime:
    """The time that a block gives its slots."""
    if "timing" in block:
        return _exact(as_object(block["timing"], ["time", "checked", "beat", "floor"]))
    return SlotTime(as_minute(block.get("minute", 0)) * MINUTE_MILLIS)


def leaf_time(leaf: Json) -> SlotTime:
    """That of a checkpoint's leaf, or of a slot in a topic's page."""
    if "exact" in leaf:
        require("minute" not in leaf, "a slot has two times")
        return _exact(as_object(leaf["exact"], ["time", "checked"]))
    require(leaf.get("minute") != 0, "a slot has a minute that stands for none")
    return block_time(leaf)


def _exact(fields: Json) -> SlotTime:
    require(type(fields["checked"]) is bool, "`checked` is neither true nor false")
    return SlotTime(as_millis(fields["time"]), True, fields["checked"])


@lru_cache(maxsize=16)
def time_of(millis: int) -> datetime:
    return UNIX_EPOCH + millis * MILLISECOND


def in_rfc_3339(time: Time | None) -> str | None:
    if not isinstance(time, datetime):
        return time
    if time.utcoffset() is None:
        raise ValueError(f"{time} names no zone: give it a `tzinfo`, such as `datetime.UTC`")
    return time.astimezone(UTC).isoformat()


def times_of(answer: Json) -> dict[str, datetime | None]:
    """The `time` and the `not_after` of a gateway's answer."""
    return {
        name: datetime.fromisoformat(answer[name]) if name in answer else None
        for name in ["time", "not_after"]
    }
