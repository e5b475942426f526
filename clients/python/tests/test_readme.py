"""The examples in the package's README."""

import re
from pathlib import Path

import pytest

README = (Path(__file__).parents[1] / "README.md").read_text()
EXAMPLES = re.findall(r"```python\n(.*?)```", README, re.DOTALL)


@pytest.mark.parametrize("example", EXAMPLES, ids=range(len(EXAMPLES)))
def test_an_example_runs_as_it_is_written(local, monkeypatch, example):
    monkeypatch.chdir(local.folder)
    local.start_gateway()
    exec(example.replace("127.0.0.1:7408", local.gateway), {})
