"""Disks that can really fill up, and what is done to files behind a program's back."""

import shutil
import subprocess
import threading
from contextlib import contextmanager, suppress
from pathlib import Path

from promises.harness.processes import run, until

ROOMY = "size=8g"


def mount(folder: Path):
    """Gives a folder a disk of its own, and keeps what it holds."""
    folder.mkdir(exist_ok=True)
    aside = folder.rename(folder.with_name("aside"))
    folder.mkdir()
    run("mount", "-t", "tmpfs", "-o", f"{ROOMY},mode=755", "disk", folder)
    copy(aside, folder)
    shutil.rmtree(aside)


def fill(disk: Path):
    """Leaves it 64 KiB."""

    def shrinks():
        size = shutil.disk_usage(disk).used + 65536
        # This fails if the disk has grown beyond that meanwhile.
        with suppress(subprocess.CalledProcessError):
            run("mount", "-o", f"remount,size={size}", "disk", disk)
            return True

    assert until(shrinks, 10) is not None


@contextmanager
def kept_full(disk: Path):
    """Takes all room on a disk that was filled, also whatever is freed meanwhile."""
    is_over, path = threading.Event(), disk / "ballast"

    def take_room():
        with suppress(OSError):
            while ballast.write(bytes(4096)):
                pass

    def keep_taking():
        while not is_over.wait(0.002):
            take_room()

    with open(path, "wb", buffering=0) as ballast:
        take_room()
        (thread := threading.Thread(target=keep_taking)).start()
        yield
        is_over.set()
        thread.join()
    path.unlink()


def free(disk: Path):
    run("mount", "-o", f"remount,{ROOMY}", "disk", disk)


def flip(path: Path, *offsets: int):
    with open(path, "r+b") as file:
        for at in offsets:
            file.seek(at)
            byte = file.read(1)[0]
            file.seek(at)
            file.write(bytes([byte ^ 16]))


def empty(folder: Path):
    for it in folder.iterdir():
        if it.is_dir():
            shutil.rmtree(it)
        else:
            it.unlink()


def copy(source: Path, target: Path):
    """Replaces what `target` holds."""
    target.mkdir(exist_ok=True)
    empty(target)
    run("cp", "-a", "--sparse=always", f"{source}/.", target)


def slots_of_pack(name: str) -> range:
    """An archive's files are named after their first and last slot."""
    first, last, *_ = name.split("-")
    return range(int(first), int(last) + 1)
