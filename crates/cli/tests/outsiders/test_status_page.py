"""The page at `/` in a real browser. It is loaded once, and must keep up by itself."""

import os
import re
import signal

import pytest
from playwright.sync_api import expect, sync_playwright
from tidelog import Client

# Only turns a hang into a failure.
expect.set_options(timeout=120_000)


@pytest.fixture
def page():
    with sync_playwright() as playwright:
        page = playwright.chromium.launch(executable_path=os.environ["CHROMIUM"]).new_page()
        errors = []
        page.on("pageerror", lambda error: errors.append(error))
        yield page
        assert errors == []


def send(validator, what):
    os.kill(int(os.environ["VALIDATOR_PROCESSES"].split()[validator]), what)


def test_the_page_asks_for_a_token_when_the_port_wants_one(cluster, page):
    def require_token(route):
        if route.request.headers.get("authorization") == "Bearer sesame":
            route.continue_()
        else:
            route.fulfill(status=401, json={"detail": "who are you?"})

    page.route("**/v1/cluster", require_token)
    page.goto(cluster.addresses[0])
    expect(page.locator("#health")).to_have_text("locked")
    page.get_by_label("token").fill("sesame")
    page.get_by_role("button").click()
    expect(page.locator("tbody tr")).to_have_count(4)


def test_a_validator_that_only_votes_is_shown_as_such_and_as_healthy(cluster, page):
    def make_vote_only(route):
        overview = route.fetch().json()
        if status := overview["members"][2]["status"]:
            status["vote_only"] = True
        route.fulfill(json=overview)

    page.route("**/v1/cluster", make_vote_only)
    page.goto(cluster.addresses[0])
    expect(page.locator("tbody .pill")).to_have_text(["voting", "voting", "vote-only", "voting"])
    expect(page.locator("#validator-2 .behind")).to_have_text("–")
    expect(page.locator("#health")).to_have_text("healthy")
    page.unroute_all(behavior="ignoreErrors")


def test_the_page_names_the_firms_and_says_whom_to_call(cluster, page):
    def make_trouble(route):
        overview = route.fetch().json()
        overview["members"][0]["status"] |= dict(keys_used_twice=[3], quota_used_percent=[0, 90, 5, 0])
        overview["members"][3]["contact"] = "<b>Dana</b>"
        route.fulfill(json=overview)

    page.route("**/v1/cluster", make_trouble)
    page.goto(cluster.addresses[0])
    expect(page.locator("tbody .name")).to_have_text([f"node-{id}" for id in range(4)])
    expect(page.locator("tbody .quota")).to_have_text(["0%", "90%", "5%", "0%"])
    expect(page.locator("tbody .pill")).to_have_text(["voting", "at its quota", "voting", "key used twice"])
    expect(page.locator("#calls li")).to_have_text(["node-3: key used twice. Call <b>Dana</b>."])
    page.unroute_all(behavior="ignoreErrors")


def test_the_page_has_a_row_for_each_mirror_and_says_when_too_few_keep_up(cluster, page):
    listed = {7: dict(catching_up=False), 9: dict(catching_up=True)}

    def add_mirrors(route):
        overview = route.fetch().json() | dict(agree=2)
        own = overview["members"][0]
        status = own["status"] | dict(state="mirroring", mirror=True)
        overview["mirrors"] = [own | dict(id=id, status=status | it) for id, it in listed.items()]
        route.fulfill(json=overview)

    page.route("**/v1/cluster", add_mirrors)
    page.goto(cluster.addresses[0])
    expect(page.locator("tbody .pill")).to_have_text(["voting"] * 4 + ["mirroring", "catching up"])
    expect(page.locator("#health")).to_have_text("too few mirrors")
    listed = {7: {}, 10: {}}
    expect(page.locator("tbody th")).to_have_text(["0", "1", "2", "3", "7", "10"])
    expect(page.locator("#mirrors")).to_have_text("2 of 2")
    page.unroute_all(behavior="ignoreErrors")


def test_a_seat_keeps_its_row_under_a_new_holder_and_a_leaver_sees_when_it_may_go(cluster, page):
    holders = [0, 1, 7, 3]

    def hand_over(route):
        overview = route.fetch().json()
        for member, node in zip(overview["members"], holders, strict=True):
            member |= dict(id=node, name=f"node-{node}")
        route.fulfill(json=overview)

    page.route("**/v1/cluster", hand_over)
    page.route("**/v1/status", lambda it: it.fulfill(json=it.fetch().json() | dict(membership="left")))
    page.goto(cluster.addresses[0])
    expect(page.locator("#validator-2 .name")).to_have_text("node-7")
    expect(page.locator("#epoch")).to_have_text("epoch 0")
    holders[0] = 8
    expect(page.locator("#health")).to_have_text("may be switched off")
    page.unroute_all(behavior="ignoreErrors")


def test_the_page_shows_lanes_grow_and_validators_go(cluster, page):
    page.goto(cluster.addresses[0])
    health, states = page.locator("#health"), page.locator("tbody .pill")
    expect(states).to_have_text(["voting"] * 4)
    expect(health).to_have_text("healthy")

    client = Client(cluster, node=2)
    for number in range(10):
        client.submit(b"payment %d" % number)
    expect(page.locator("#validator-2 .height")).to_have_text(re.compile(r"^1\d$"))
    expect(page.locator("#validator-2 .disk")).to_have_text(re.compile(r"[1-9].* [kM]B"))

    send(3, signal.SIGSTOP)
    expect(states.nth(3)).to_have_text(re.compile("silent|unreachable"))
    expect(health).to_have_text("degraded")
    send(3, signal.SIGCONT)
    expect(health).to_have_text("healthy")

    send(2, signal.SIGKILL)
    send(3, signal.SIGKILL)
    expect(states.nth(2)).to_have_text("unreachable")
    expect(health).to_have_text("no quorum")

    send(0, signal.SIGKILL)
    expect(health).to_have_text("no answer")
