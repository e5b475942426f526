"""`resized/` has the files of a real cluster that grew from four seats to five, and shrank again."""

from pathlib import Path

import pytest

from tidelog import Cluster, verify

FILES = Path(__file__).parent / "resized"


@pytest.mark.parametrize("seats", [4, 5])
def test_an_old_receipt_verifies_by_the_code_of_its_slot(seats: int) -> None:
    cluster = Cluster.load(FILES / "cluster.toml")
    entry = verify(cluster, (FILES / f"of-{seats}.json").read_text())
    assert (cluster.n, cluster.code_of(entry.slot).n) == (4, seats)
