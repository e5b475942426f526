"""Which spare validators a reader need not wait for.

One that is given a turn must answer promptly. If it does not, it is passed over, and asked again in the
background. Once it has answered there, its turns have no such limit, since it may only be slow.
That lasts until it is silent for a whole attempt.
"""

from collections.abc import Callable
from concurrent.futures import Future
from threading import Thread

# How long a validator that is given a turn may send nothing.
PROMPT_SECONDS = 2


class Silences:
    """The validators that have been silent at a turn, with the last request in the background for each."""

    def __init__(self) -> None:
        self._probes: dict[str, Future[bool]] = {}

    def note(self, address: str, answers: Callable[[], bool]) -> None:
        """`address` was silent. `answers` asks it again, must end by itself, and must not raise."""
        probe = self._probes[address] = Future[bool]()
        Thread(target=lambda: probe.set_result(answers()), daemon=True).start()

    def patience(self, address: str, answers: Callable[[], bool], most: float) -> float | None:
        """For how long `address` may send nothing at this turn, or `None` if it is passed over."""
        if not (probe := self._probes.get(address)):
            return min(PROMPT_SECONDS, most)
        if probe.done():
            if probe.result():
                return most
            self.note(address, answers)
        return None
