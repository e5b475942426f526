"""The native module beside signals, threads, forks and the end of the interpreter."""

import os
import signal
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from textwrap import dedent

import pytest
from conftest import client_of
from ports import hung_port, tcp_port

from tidelog import Client

PRELUDE = """
import os, sys, threading
from dataclasses import replace
from tidelog import *
cluster = Cluster.load(".tidelog/cluster.toml")
"""
CALLS = [
    "client.submit(b'x')",
    "next(client.stream(iter(lambda: b'x' * 100_000, None)))",
    "client.head()",
    "client.receipt(0, 0)",
    "next(client.follow())",
    "next(client.entries())",
]


def start(local, program: str) -> subprocess.Popen:
    command = [sys.executable, "-c", PRELUDE + dedent(program)]
    paths = {"PYTHONPATH": os.pathsep.join(map(os.path.abspath, sys.path))}
    return subprocess.Popen(command, cwd=local.folder, env=os.environ | paths)


def status_of(program: subprocess.Popen) -> int:
    try:
        return program.wait(120)
    finally:
        program.kill()


@pytest.mark.parametrize("call", CALLS)
def test_ctrl_c_interrupts_a_call_that_would_never_end(created, call):
    with hung_port(reached := threading.Event()) as port:
        program = f"""
            import signal
            signal.signal(signal.SIGINT, signal.default_int_handler)
            client = Client(replace(cluster, addresses=[{port!r}] * 4), timeout=float("inf"))
            try:
                {call}
            except KeyboardInterrupt:
                sys.exit(7)
        """
        program = start(created, program)
        assert reached.wait(120)
        program.send_signal(signal.SIGINT)
        assert status_of(program) == 7


def test_the_interpreter_exits_while_its_threads_are_in_calls(local):
    program = f"""
        import time
        client, busy = Client(cluster), threading.Barrier({len(CALLS)} + 1)
        client.submit(b"first")
        left_open = client.follow()
        next(left_open)

        def repeat(call):
            busy.wait()
            while True:
                try:
                    eval(call)
                except Refused:
                    pass

        class SlowToGo:
            def __del__(self, sleep=time.sleep):
                sleep(0.5)

        for call in {CALLS}:
            threading.Thread(target=repeat, args=[call], daemon=True).start()
        busy.wait()
        client.submit(b"last")
        # So each thread asks for the GIL while the interpreter is being taken down.
        sys.modules["slow"] = SlowToGo()
    """
    assert status_of(start(local, program)) == 0


def test_a_forked_child_is_told_to_make_its_own_client_and_the_parent_goes_on(local):
    local.start_gateway()
    program = f"""
        import pytest
        client, gateway = Client(cluster), Gateway({local.gateway!r})
        log, first = client.follow(), client.submit(b"first")
        assert first.entry in log
        gateway.pay("parent", b"10")
        if not os.fork():
            for call in client.head, lambda: client.submit(b"x"), lambda: list(log):
                with pytest.raises(RuntimeError, match="make a new Client in the child"):
                    call()
            del client, log
            Client(cluster).submit(b"child")
            gateway.pay("child", b"10")
            sys.exit()
        assert os.wait()[1] == 0
        assert b"child" in (it.data for it in log) and gateway.status("child")
    """
    assert status_of(start(local, program)) == 0


def test_threads_share_a_client(cluster):
    client = Client(cluster, [0, 1])

    def round_trip(number):
        saved = client.submit(b"%d" % number)
        return client.head() > saved.slot and saved.entry in client.follow(saved.slot)

    with ThreadPoolExecutor(16) as pool:
        assert all(pool.map(round_trip, range(64)))


def test_a_client_that_is_dropped_leaves_no_connection_and_no_thread():
    threads, closed = set(threading.enumerate()), threading.Event()

    def handle(link):
        while link.recv(1 << 16):
            pass
        closed.set()

    with tcp_port(handle) as port:
        with pytest.raises(TimeoutError):
            client_of(port, timeout=2).submit(b"x")
        assert closed.wait(120)
    for thread in set(threading.enumerate()) - threads:
        thread.join(120)
        assert not thread.is_alive()


def test_a_panic_is_an_exception(cluster):
    client = Client(cluster)
    saved = client.submit(b"before")
    with pytest.raises(BaseException, match="index out of bounds"):
        saved._prove(saved.index + 1)
    assert client.submit(b"after").slot > saved.slot


def test_all_but_the_client_works_without_the_native_module(local):
    local.start_gateway()
    program = f"""
        import pytest
        assert sys.modules.setdefault("tidelog._native", None) is None
        paid = Gateway({local.gateway!r}).pay("invoice", b"10")
        assert verify_payment(cluster, paid.receipt).data == b"10"
        with pytest.raises(ImportError, match="install the package with pip"):
            Client(cluster)
    """
    assert status_of(start(local, program)) == 0
