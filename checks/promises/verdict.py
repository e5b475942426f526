"""What one case found, and the report of all cases, row by row."""

import json
import re
from dataclasses import asdict, dataclass, field
from pathlib import Path

from promises import REPOSITORY

# More examples of one broken promise tell nothing new.
MOST_EVIDENCE = 50


@dataclass
class Verdict:
    """All but `mishaps` are keyed by a row's id. Several ids are given as one string: "G1 C1"."""

    # How often the promise was put to the test, and how often it broke.
    cases: dict[str, int] = field(default_factory=dict)
    broken: dict[str, int] = field(default_factory=dict)
    evidence: dict[str, list[str]] = field(default_factory=dict)
    # What was not tried, and why.
    skipped: dict[str, str] = field(default_factory=dict)
    # Measurements, each with its words. The report shows the highest.
    figures: dict[str, list[tuple[float, str]]] = field(default_factory=dict)
    # What went wrong with the check itself.
    mishaps: list[str] = field(default_factory=list)

    def tried(self, promises: str, times: int = 1):
        for promise in set(promises.split()):
            self.cases[promise] = self.cases.get(promise, 0) + times

    def breaks(self, promises: str, evidence: str):
        for promise in set(promises.split()):
            self.broken[promise] = self.broken.get(promise, 0) + 1
            if self.broken[promise] <= MOST_EVIDENCE:
                self.evidence.setdefault(promise, []).append(" ".join(evidence.split()))

    def skip(self, promises: str, why: str):
        self.skipped |= dict.fromkeys(promises.split(), why)

    def measured(self, promise: str, value: float, words: str):
        self.figures.setdefault(promise, []).append((value, words))

    def summary(self) -> str:
        if self.broken:
            return f"BROKEN {' '.join(sorted(self.broken))}"
        return "INCOMPLETE" if self.mishaps else "ok"

    def save(self, folder: Path):
        """A kill at any moment leaves this one or the one before."""
        (draft := folder / "verdict.draft").write_text(json.dumps(asdict(self), indent=1))
        draft.replace(folder / "verdict.json")

    @classmethod
    def load(cls, folder: Path) -> "Verdict":
        if not (path := folder / "verdict.json").exists():
            return cls(mishaps=["it ended without a verdict"])
        return cls(**json.loads(path.read_text()))


def report(verdicts: dict[str, Verdict]) -> set[str]:
    """Prints a line for each row of the list, and returns the rows that met no case."""
    rows = re.findall(
        r"(?m)^\| ([CGPN]\d+) \|", (REPOSITORY / "docs/internals/promises.md").read_text()
    )
    words = {}
    for row in rows:
        words[row], details = _row(row, verdicts)
        print(f"{row:4} {words[row]:8} {details}")
    for name, verdict in verdicts.items():
        for mishap in verdict.mishaps:
            print(f"INCOMPLETE [{name}] {mishap}")
    found = list(words.values())
    print(", ".join(f"{found.count(it)} {it.lower()}" for it in ("HELD", "BROKEN", "UNTESTED")))
    return {row for row in rows if words[row] == "UNTESTED"}


def _row(row: str, verdicts: dict[str, Verdict]) -> tuple[str, str]:
    breaches, cases, figures, skipped = [], 0, [], {}
    for name, verdict in verdicts.items():
        if count := verdict.broken.get(row):
            first_and_last = dict.fromkeys([verdict.evidence[row][0], verdict.evidence[row][-1]])
            total = f" ({count:,} in all)" if count > 2 else ""
            breaches.append(f"[{name}] {'; '.join(first_and_last)}{total}")
        cases += verdict.cases.get(row, 0)
        figures += map(tuple, verdict.figures.get(row, []))
        if row in verdict.skipped:
            skipped.setdefault(verdict.skipped[row], name)
    if breaches:
        return "BROKEN", " ".join(breaches)
    notes = [f"not tried: [{name}] {why}" for why, name in skipped.items()]
    if not cases:
        return "UNTESTED", "; ".join(notes) or "This run met no case."
    worst = [max(figures)[1]] if figures else []
    return "HELD", "; ".join([f"{cases:,} cases", *worst, *notes])
