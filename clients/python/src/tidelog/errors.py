"""What can go wrong, besides the built-in `TimeoutError`."""

from typing import Any, Literal

# Longer than any honest reason.
REASON_CHARACTERS = 1000


def harmless(text: str) -> str:
    """A server's words as one line, which can give no command to the terminal that shows it."""
    return "".join(it if it.isprintable() else " " for it in text[:REASON_CHARACTERS])


class Unproven(Exception):
    """A receipt, or a validator's answer, does not prove what it claims."""


class LaterEpoch(Unproven):
    """A receipt names an epoch that the `Cluster` has no handover proof for."""


class RetiredKeys(Unproven):
    """A proof is of an epoch of which so many keys are retired that they could have forged it."""


class Misled(Exception):
    """What reads by topic have given from `slot` on is false, and must be discarded.

    It rested on signers that have lied together with a payer. A read that begins at `slot` is sound.
    """

    def __init__(self, slot: int, detail: str):
        detail = harmless(detail)
        super().__init__(slot, detail)
        self.slot, self.detail = slot, detail

    def __str__(self) -> str:
        return self.detail


class UnknownPayer(Exception):
    """A payment is proven to come from an account that is newer than the cluster file."""


class LacksViewKey(Exception):
    """A payment is sealed, and the view key that should open it is missing."""


class Refused(Exception):
    """The server will not do this, and trying again would not help. `status` is HTTP's."""

    def __init__(self, status: int, detail: str):
        detail = harmless(detail)
        super().__init__(status, detail)
        self.status, self.detail = status, detail

    def __str__(self) -> str:
        return f"{self.status} {self.detail}"


class Expired(Refused):
    """The payment will never count. It is safe to pay under a new key.

    Its `reason` is "late" or "cancellation", and `verify_cancellation` checks its `receipt`.
    """

    reason: Literal["late", "cancellation"] = "cancellation"
    receipt: dict[str, Any] | None = None
