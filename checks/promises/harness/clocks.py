"""Times, which are milliseconds since 1970, and wall clocks that processes have to themselves."""

import os
import struct
import time
from datetime import UTC, datetime, timedelta
from pathlib import Path

from promises.harness.processes import run

HOUR, YEAR = 3600, 365 * 24 * 3600
ORIGIN, MILLISECOND = datetime.fromtimestamp(0, UTC), timedelta(milliseconds=1)


def present() -> int:
    return int(time.time() * 1000)


def as_text(moment: int) -> str:
    return (ORIGIN + moment * MILLISECOND).isoformat(timespec="milliseconds").replace("+00:00", "Z")


def from_text(text: str | None) -> int:
    """0 stands for none."""
    return (datetime.fromisoformat(text) - ORIGIN) // MILLISECOND if text else 0


def give_clocks(world, names: list):
    """From their next start on, these go by `set_clock`."""
    spawn = world.spawn
    source = Path(__file__).with_name("clock_steps.c")
    run("cc", "-shared", "-fPIC", "-o", world.root / "clock_steps.so", source)
    # A cluster on loopback otherwise believes any clock.
    world.clock = "clock.doubt_on_loopback = true\n"

    def spawn_with_own_clock(name, *words, **options):
        if name in names:
            options["env"] = with_clock_of(world, name)
        return spawn(name, *words, **options)

    for name in names:
        set_clock(world, name, 0)
    world.spawn = spawn_with_own_clock


def with_clock_of(world, name: int | str) -> dict:
    """The environment of a program on that one's machine."""
    library, file = world.root / "clock_steps.so", world.root / f"clock-{name}"
    return os.environ | {"LD_PRELOAD": str(library), "CLOCK_STEP_FILE": str(file)}


def set_clock(world, name: int | str, seconds_ahead: int):
    world.clocks_ahead[name] = seconds_ahead
    if seconds_ahead < 0:
        world.note("late clock", who=name)
    file = os.open(world.root / f"clock-{name}", os.O_WRONLY | os.O_CREAT)
    os.write(file, struct.pack("q", seconds_ahead))
    os.close(file)


def boot(world, node: int):
    """Makes what a stopped validator has noted of its clock look like that of an earlier boot."""
    note, this_boot = world.data(node) / "clock-count", Path("/proc/sys/kernel/random/boot_id")
    note.write_text(note.read_text().replace(this_boot.read_text().strip(), "an earlier boot"))
