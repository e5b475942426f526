"""Which time of a call does not count against its timeout, so that one validator cannot use up another's.

No attempt is cut short for that, since a validator that is silent may only be slow to begin.
"""

# A liar that floods looks like a thin link. Without this limit, it could hold a call for days
# while the others hang.
MOST_WAITS = 3


class Grace:
    """The seconds that one call may still lose at failed attempts without counting them."""

    def __init__(self, most_counted: float, seconds: float):
        """Of an attempt, what is over `most_counted` is not counted, up to `seconds` in all."""
        self._most_counted, self._for_long_attempts = most_counted, seconds
        self._arriving: str | None = None
        self._for_others, self._waits = 0.0, 0

    def wait_for(self, address: str, seconds: float) -> None:
        """`address` has earned a longer attempt. Others may take `seconds` before that comes."""
        self._waits += 1
        self._arriving, self._for_others = address, seconds if self._waits <= MOST_WAITS else 0

    def take(self, address: str, spent: float) -> float:
        """How many of the seconds `spent` on a failed attempt at `address` do not count."""
        if self._arriving not in (None, address):
            free = min(spent, self._for_others)
            self._for_others -= free
        else:
            free = min(max(0, spent - self._most_counted), self._for_long_attempts)
            self._for_long_attempts -= free
        return free
