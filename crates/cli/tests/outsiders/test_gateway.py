"""The gateway at `GATEWAY`, as Google's gRPC client and Prometheus see it."""

import os
from urllib.request import urlopen

import grpc
from test_grpc import call
from test_monitoring import promtool, queries, series_of, unmatched

SERVICE = "tidelog.gateway.v1.Gateway"


def test_reflection_is_enough_to_pay_ask_and_read():
    with grpc.insecure_channel(os.environ["GATEWAY"].removeprefix("http://")) as channel:
        payment = {"key": "invoice-1", "data": b"pay bob 10", "topics": ["bob"]}
        (response,) = call(channel, "Submit", SERVICE, payments=[payment])
        (outcome,) = response.outcomes
        known = call(channel, "GetTransaction", SERVICE, key="invoice-1")
        assert known.outcome.SerializeToString() == outcome.SerializeToString()
        pages = call(channel, "Read", SERVICE, topic="bob", current=True)
        entries = [(it.slot, it.index, it.data) for page in pages for it in page.entries]
        assert entries == [(outcome.slot, outcome.index, b"pay bob 10")]


def test_the_alerts_and_the_dashboard_use_only_what_is_served():
    served = series_of(os.environ["GATEWAY"])
    assert [name for query in queries("gateway-") for name in unmatched(query, served)] == []


def test_promtool_accepts_the_metrics_and_sees_each_alert_fire():
    promtool("check", "metrics", given=urlopen(os.environ["GATEWAY"] + "/metrics").read())
    promtool("test", "rules", "gateway-alerts.test.yml")
