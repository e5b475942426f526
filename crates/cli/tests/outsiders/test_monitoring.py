"""Every query in deploy/monitoring selects something that a validator really serves, and Prometheus's own
`promtool` accepts the metrics and the alerts."""

import json
import re
import subprocess
from pathlib import Path
from urllib.request import urlopen

import promql_parser
import pytest
import yaml

MONITORING = Path(__file__).parents[4] / "deploy/monitoring"
# Prometheus itself adds these to whatever it scrapes.
ADDED_SERIES, ADDED_LABELS = [("up", {})], {"job", "instance"}


def queries(prefix=""):
    for group in yaml.safe_load((MONITORING / f"{prefix}alerts.yml").read_text())["groups"]:
        yield from (rule["expr"] for rule in group["rules"])
    dashboard = json.loads((MONITORING / f"{prefix}dashboard.json").read_text())
    for panel in dashboard["panels"]:
        yield from (target["expr"].replace("$__rate_interval", "1m") for target in panel["targets"])
    for variable in dashboard["templating"]["list"]:
        yield from re.findall(r"label_values\((.*), instance\)", variable["query"])


@pytest.fixture
def served(cluster):
    return series_of(cluster.addresses[0])


def series_of(address):
    """The name and the labels of each series."""
    text = urlopen(address + "/metrics").read().decode()
    lines = re.findall(r"^(\w+)(\{.*\})? ", text, re.MULTILINE)
    return [(name, dict(re.findall(r'(\w+)="(.*?)"', labels))) for name, labels in lines]


def selectors(expression):
    if isinstance(expression, promql_parser.VectorSelector):
        yield expression
    parts = [getattr(expression, part, None) for part in ("expr", "lhs", "rhs", "vector_selector")]
    for part in filter(None, parts + getattr(expression, "args", [])):
        yield from selectors(part)


def unmatched(query, served):
    """The names of the selectors in `query` that select nothing."""
    found = list(selectors(promql_parser.parse(query)))
    assert found, f"{query} selects nothing at all"

    def selects(selector, name, labels):
        matchers = [it for it in selector.matchers.matchers if it.name not in ADDED_LABELS]
        return name == selector.name and all(
            re.fullmatch(it.value, labels.get(it.name, "")) for it in matchers
        )

    series = served + ADDED_SERIES
    return [it.name for it in found if not any(selects(it, *one) for one in series)]


@pytest.mark.parametrize("query", list(queries()))
def test_a_query_uses_only_what_is_served(query, served):
    assert unmatched(query, served) == []


def test_a_wrong_name_or_label_would_be_noticed(served):
    query = 'sum(rate(tidelog_nonsense[1m])) / tidelog_state{state="asleep"} > tidelog_peers'
    assert unmatched(query, served) == ["tidelog_nonsense", "tidelog_state"]


def test_every_metric_is_named_for_tidelog(served):
    assert {name.split("_")[0] for name, _ in served} == {"tidelog"}


def promtool(*arguments, given=None):
    done = subprocess.run(["promtool", *arguments], input=given, capture_output=True, cwd=MONITORING)
    assert done.returncode == 0, (done.stdout + done.stderr).decode()


def test_promtool_accepts_the_metrics(cluster):
    promtool("check", "metrics", given=urlopen(cluster.addresses[0] + "/metrics").read())


def test_every_alert_fires_when_it_should_and_not_otherwise():
    promtool("check", "rules", "alerts.yml")
    promtool("test", "rules", "alerts.test.yml")
    alerts = re.findall(r"- alert: (\w+)", (MONITORING / "alerts.yml").read_text())
    assert re.findall(r"alertname: (\w+)", (MONITORING / "alerts.test.yml").read_text()) == alerts
