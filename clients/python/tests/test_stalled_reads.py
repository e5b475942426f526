"""A gateway that has proven where the log ends, and whose sources serve less."""

import json

import pytest
from ports import OK, http_port

from tidelog import Gateway


def test_a_current_read_that_gets_no_further_times_out() -> None:
    pages = iter(range(1000))

    def answer(path: str) -> list[bytes]:
        end = 9 if "current" in path else 5
        # In the end it catches up, so that a read which never gives up fails this test.
        page = {"entries": [], "next": 5 if next(pages) < 100 else 9, "retrieved": end}
        return [OK, json.dumps(page | {"current": "current" in path}).encode()]

    with http_port(answer) as address, pytest.raises(TimeoutError):
        list(Gateway(address, timeout=1).read(current=True))
