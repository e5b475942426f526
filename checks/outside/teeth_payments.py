"""For each promise of `judge_payments`, false events that it must notice in a good record."""

from envelopes import Envelope
from judge_payments import Books
from record import Event, id_of


def forgeries(books: Books) -> list[tuple[str, list[Event]]]:
    end, free = books["log"][-1].t + 10, max(books.log) + 1000
    true = Envelope(expiry=free + 1, lifetime=10, key=b"x", topics=(b"bob",), data=b"data")
    id = id_of(true.encode())

    def event(kind, after=0, **fields):
        return Event(kind=kind, t=end + after, gateway=0, key="x", **fields)

    def logged(slot, envelope=true):
        copy = event("envelope", slot=slot, index=0, bytes=envelope.encode().hex())
        return [copy, event("log", slot=slot, ids=[id_of(envelope.encode())])]

    def answer(state, after=0, other=False, **fields):
        return event(
            "answer", after, asked=end + after, state=state, other=other, by="get", **fields
        )

    def saved(slot, after=0, proves=id, body="one"):
        return answer("saved", after, position=[slot, 0], proven=[slot, 0, proves], body=body)

    def shown(who, topic, first, next, slots, covers=None, in_order=True):
        told = dict(first=first, next=next, slots=slots, covers=covers, in_order=in_order)
        return event("shown", who=who, topic=topic, asked=end, **told)

    def misreads(promise, who, topic):
        """A payment left out, shown again at a repeat or past its expiry, changed, or misplaced."""
        slots, contents = Books(paid).view(topic, who == "table")
        seen = {str(slots[0]): contents[0]}
        for copy, page in [
            ([], shown(who, topic, free, free + 1, {})),
            (logged(free + 1), shown(who, topic, free + 1, free + 2, {str(free + 1): contents[0]})),
            (logged(free + 2), shown(who, topic, free + 2, free + 3, {str(free + 2): contents[0]})),
            ([], shown(who, topic, free, free + 1, {str(free): "other"})),
            ([], shown(who, topic, free - 1, free, seen)),
        ]:
            yield promise, [*paid, *copy, page]

    paying = event("paying", data=id_of(true.data), topics=["bob"])
    paid, late = [paying, *logged(free)], [paying, *logged(free + 2)]
    return [
        ("one_envelope", [*paid, *logged(free + 1, true._replace(lifetime=11))]),
        ("one_envelope", [paying, *logged(free, true._replace(topics=()))]),
        ("one_envelope", logged(free)),
        ("other_data_is_refused", [answer("expired", other=True)]),
        ("other_data_is_refused", [answer("conflict")]),
        ("finishes", [paying, answer("pending")]),
        ("finishes", [paying, answer("pending"), event("gave_up")]),
        ("is_final", [saved(free), answer("expired", 1)]),
        ("is_final", [saved(free), saved(free + 1, 1)]),
        ("is_final", [saved(free), saved(free, 1, body="another")]),
        ("is_final", [saved(free), answer("pending", 1)]),
        ("is_final", [answer("pending"), answer("unknown", 1)]),
        ("saved_counts", [paying, saved(free)]),
        ("saved_counts", [*late, saved(free + 2)]),
        ("saved_counts", [*paid, saved(free, proves="another")]),
        ("saved_is_first", [*paid, *logged(free + 1), saved(free + 1)]),
        ("never_is_never", [*paid, *logged(free + 2), answer("expired")]),
        ("never_is_never", [paying, *logged(free - 20), answer("expired")]),
        ("receipts_show_that_it_counts", [*late, event("verified", position=[free + 2, 0])]),
        *misreads("read_once", "gateway", None),
        *misreads("topic_is_complete", "gateway", "bob"),
        *misreads("table_is_the_log", "table", None),
        ("read_once", [shown("gateway", None, free, free, {}, in_order=False)]),
        ("current_covers", [saved(free, -1), shown("gateway", "bob", 0, 0, {}, covers=free)]),
        ("go_on", [event("missed", who="a payee", why="it is stuck")]),
    ]
