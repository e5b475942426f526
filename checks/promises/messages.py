"""The messages of the two `Submit` streams, and of a gateway's `Read`.

The numbers are the fields' tags in proto/.
"""

from base64 import b64encode

from promises.wire import field, fields

SUBMIT = "/tidelog.v1.Tidelog/Submit"
PAY = "/tidelog.gateway.v1.Gateway/Submit"
PAY_IN_ORDER = "/tidelog.gateway.v1.Gateway/SubmitInOrder"
READ = "/tidelog.gateway.v1.Gateway/Read"

# The kinds of a validator's `SubmitResponse`, and of receipt.
REFUSED, ACCEPTED, SAVED = 1, 2, 9
PAGE_RECEIPTS = 3
# The states of a gateway's outcomes.
STATES = {1: "pending", 2: "saved", 3: "cancelled", 4: "conflict", 5: "invalid", 6: "refused"}


def submit_request(first: int, transactions: list[bytes]) -> bytes:
    wish = field(3, field(1, PAGE_RECEIPTS))
    return field(1, first) + b"".join(field(2, it) for it in transactions) + wish


def submit_response(message: bytes):
    """Yields each range of numbers that it speaks of, with their outcome."""

    def numbers(encoded):
        found = dict(fields(encoded))
        return {"first": found.get(1, 0), "count": found[2]}

    for kind, news in fields(message):
        if kind == ACCEPTED:
            yield {"outcome": "accepted", **numbers(news)}
        elif kind == REFUSED:
            yield {"outcome": "refused", **numbers(dict(fields(news))[1])}
        elif kind == SAVED:
            order = dict(fields(dict(fields(news))[1]))
            for placement in (dict(fields(it)) for tag, it in fields(news) if tag == 2):
                where = {"slot": order.get(3, 0), "index": placement.get(2, 0)}
                yield {"outcome": "saved", **where, **numbers(placement[1])}


def payment(key: bytes, data: bytes, topic: bytes) -> bytes:
    """A request to a gateway is any number of these, joined."""
    return field(1, field(1, key) + field(2, data) + field(3, topic))


def outcomes(message: bytes) -> list[tuple]:
    """The state, slot and index of each payment of a request."""
    every = (dict(fields(it)) for _, it in fields(message))
    return [(STATES.get(it.get(1)), it.get(2, 0), it.get(3, 0)) for it in every]


def follow_request(start: int, topic: str | None) -> bytes:
    return field(1, start) + field(3, (topic or "").encode()) + field(4, 1)


def page(message: bytes) -> tuple[list[dict], int]:
    """Its entries as they would be in JSON, and where the next page starts."""

    def entry(parts):
        it = dict(parts)
        texts = {"payer": 5, "key": 6, "time": 7, "not_after": 9}
        return {name: it.get(tag, b"").decode() for name, tag in texts.items()} | {
            "slot": it.get(1, 0),
            "index": it.get(2, 0),
            "data": b64encode(it[3]),
            "topics": [value.decode() for tag, value in parts if tag == 4],
            "account": it.get(8),
        }

    parts = fields(message)
    return [entry(fields(it)) for tag, it in parts if tag == 1], dict(parts).get(2, 0)
