"""Gives processes wall clocks of their own."""

import os
import struct
from pathlib import Path

from promises.harness.processes import run

HOUR, YEAR = 3600, 365 * 24 * 3600


def give_clocks(world, names: list):
    """From their next start on, these go by `set_clock`."""
    library, spawn = world.root / "clock_steps.so", world.spawn
    run("cc", "-shared", "-fPIC", "-o", library, Path(__file__).with_name("clock_steps.c"))

    def spawn_with_own_clock(name, *words, **options):
        clock = {"LD_PRELOAD": str(library), "CLOCK_STEP_FILE": str(world.root / f"clock-{name}")}
        if name in names:
            options["env"] = os.environ | clock
        return spawn(name, *words, **options)

    for name in names:
        set_clock(world, name, 0)
    world.spawn = spawn_with_own_clock


def set_clock(world, name: int | str, seconds_ahead: int):
    file = os.open(world.root / f"clock-{name}", os.O_WRONLY | os.O_CREAT)
    os.write(file, struct.pack("q", seconds_ahead))
    os.close(file)
