"""The programs and client threads of one scenario, and what it says to the judge."""

import random
import re
import signal
import subprocess
import threading
import time
import traceback
from contextlib import contextmanager, suppress
from pathlib import Path

# When the load ends, clients have so many seconds to finish what they have begun.
CLIENTS_FINISH_WITHIN = 60
# A request that was sent just before that may take this much longer.
LAST_REQUEST = 25


def run(*words):
    subprocess.run([str(it) for it in words], check=True, capture_output=True)


def until(holds, seconds, pause=0.05) -> float | None:
    """How long it took, or None."""
    start = time.monotonic()
    while not holds():
        if time.monotonic() - start > seconds:
            return None
        time.sleep(pause)
    return round(time.monotonic() - start, 2)


class Processes:
    def __init__(self, programs: Path, seed: str, recorder):
        self.programs, self.tidelog = programs, programs / "tidelog"
        self.seed, self.random = seed, random.Random(seed)
        self.recorder, self.note, self.now = recorder, recorder.note, recorder.now
        # Both by name. Only a process with a limit is weighed.
        self.processes, self.memory_limits_mb = {}, {}
        self.threads, self.stopping, self.deadline = [], threading.Event(), 0

    def dice_of_the_run(self, label) -> random.Random:
        """The same in every scenario that gives this label."""
        return random.Random(f"{self.seed.partition('/')[0]}/{label}")

    # What scenarios say to the judge. `promises` are ids of rows, as in "G10 N2".

    def fault(self, what: str):
        self.note("fault", what=what)

    def expect(self, promises: str, what: str, got, *wanted) -> bool:
        """The promises are broken unless `got` is one of `wanted`."""
        self.note("probe", promises=promises, what=what, got=got, wanted=wanted)
        return got in wanted

    def wait(self, promises: str, what: str, holds, limit: float) -> bool:
        """The promises are broken unless `holds()` within `limit` seconds."""
        seconds = until(holds, limit)
        self.note("waited", promises=promises, what=what, seconds=seconds, limit=limit)
        return seconds is not None

    def skip(self, promises: str, why: str):
        self.note("skipped", promises=promises, why=why)

    # Programs.

    def command(self, *words, timeout=60, **options):
        """Runs `tidelog`. If that takes too long, the return code is None."""
        words = [str(it) for it in (self.tidelog, *words)]
        try:
            return subprocess.run(words, capture_output=True, text=True, timeout=timeout, **options)
        except subprocess.TimeoutExpired:
            return subprocess.CompletedProcess(words, None, "", "")

    def spawn(self, name, *words, **options):
        with open(self.recorder.folder / f"{name}.log", "a") as log:
            print("=== start", file=log, flush=True)
            options = {"stdout": log, "stderr": log, "stdin": subprocess.DEVNULL} | options
            self.processes[name] = subprocess.Popen(map(str, words), process_group=0, **options)
        return self.processes[name]

    def said(self, name) -> str:
        return (self.recorder.folder / f"{name}.log").read_text(errors="replace")

    def _is_outdated_exporter(self, name) -> bool:
        """Whether it is an exporter of the previous release, which ends at the cut-over."""
        last_line = self.said(name).rstrip().rpartition("\n")[2]
        refusal = "has moved to protocol 5, which this release does not speak"
        return str(name).startswith("exporter-") and refusal in last_line

    def kill(self, *names, how=signal.SIGKILL):
        """It is noted if one has ended by itself."""
        victims = {name: self.processes[name] for name in names}
        for name, process in victims.items():
            self.weigh(name, process)
            del self.processes[name]
            if process.poll() is not None and not self._is_outdated_exporter(name):
                self.note("ended", who=name, code=process.returncode, said=self.said(name)[-200:])
            process.send_signal(how)
        for process in victims.values():
            until(lambda: process.poll() is not None, 20, 0.005)
            process.kill()
            process.wait()

    @contextmanager
    def paused(self, *names):
        held = [self.processes[name] for name in names]
        for it in held:
            it.send_signal(signal.SIGSTOP)
        yield
        for it in held:
            it.send_signal(signal.SIGCONT)

    def weigh(self, name, process):
        """Notes its peak of resident memory, if it still runs."""
        with suppress(OSError):
            peak = re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{process.pid}/status").read_text())
            if peak and (limit := self.memory_limits_mb.get(name)):
                self.note("memory", who=name, mb=int(peak[1]) * 1024 // 10**6, limit=limit)

    # Clients.

    def go(self, work, *arguments, **options):
        """Runs `work(world, dice, ...)` in a thread, with dice of its own."""
        dice = random.Random(f"{self.seed}/{len(self.threads)}")

        def guarded():
            try:
                work(self, dice, *arguments, **options)
            except Exception:
                self.note("mishap", why=traceback.format_exc())

        self.threads.append(thread := threading.Thread(target=guarded, daemon=True))
        thread.start()
        return thread

    def join(self):
        """Has the clients finish what they have begun, and start nothing new."""
        self.deadline = self.now() + CLIENTS_FINISH_WITHIN
        self.stopping.set()
        for thread in self.threads:
            thread.join(max(0, self.deadline + LAST_REQUEST - self.now()))
        self.stopping.clear()

    def is_over(self) -> bool:
        """Whether clients should give up."""
        return self.stopping.is_set() and self.now() > self.deadline
