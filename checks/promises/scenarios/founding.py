"""The founding ceremony, with a member that cheats (N14)."""

import itertools
import re
import shutil
import tomllib
from pathlib import Path

from promises.harness.disks import copy
from promises.harness.processes import until
from promises.harness.world import PEER_PORT, PORT
from promises.wire import call

MEMBERS = ["acme", "bank", "city", "mallory"]
LATER_STEPS = ["check", "close", "finish"]


class Founding:
    """Each member has an exchange folder of its own, so a cheat can show them different files."""

    def __init__(self, world, story: str):
        self.world, self.story, self.root = world, story, world.root / story
        for at, who in enumerate(MEMBERS):
            peer, client = f"127.0.0.1:{PEER_PORT + at}", f"http://127.0.0.1:{PORT + at}"
            self.step(who, "enrol", who, "--peer", peer, "--client", client).check_returncode()
        self.hand_round()
        for who in MEMBERS:
            self.step(who, "deal").check_returncode()
        files = self.exchange("mallory").glob("mallory.*")
        self.cheats_dealing = next(it for it in files if it.suffix != ".member")

    def exchange(self, who: str) -> Path:
        return self.root / f"{who}-exchange"

    def step(self, who: str, *words):
        folders = "--dir", self.root / who, "--exchange", self.exchange(who)
        done = self.world.command("found", *words, *folders)
        said = (done.stdout + done.stderr)[-400:]
        self.world.note("step", story=self.story, who=who, words=words, said=said)
        return done

    def hand_round(self, withheld: Path | None = None):
        for source, target in itertools.product(MEMBERS, MEMBERS):
            for file in self.exchange(source).glob(f"{source}.*"):
                if file != withheld and not (path := self.exchange(target) / file.name).exists():
                    path.write_bytes(file.read_bytes())

    def finish(self, members: list[str], *flags, two_faced_in=None) -> list[str]:
        """Takes the remaining steps, and returns the fingerprint of each member that got one."""
        for name in LATER_STEPS:
            if name == two_faced_in:
                copy(self.root / "mallory", self.root / "face")
                copy(self.exchange("mallory"), self.exchange("face"))
            passed = [who for who in members if self.step(who, name, *flags).returncode == 0]
            if name == two_faced_in:
                # acme alone is shown a file that mallory made as if city had sent nothing.
                made = Path(self.step("face", name, "--without", "city").stdout.strip())
                assert made.read_bytes() != (self.exchange("mallory") / made.name).read_bytes()
                shutil.copy(made, self.exchange("acme"))
            self.hand_round(withheld=self.cheats_dealing)
        files = [(self.root / who / "cluster.toml").read_text() for who in passed]
        fingerprints = [tomllib.loads(it)["fingerprint"] for it in files]
        what = f"with a {self.story} member, as many files as fingerprints"
        self.world.expect("N14", what, len(set(files)), len(set(fingerprints)))
        return fingerprints

    def finish_and_save(self, members: list[str], *flags):
        world, fingerprints = self.world, self.finish(members, *flags)
        got, wanted = [len(fingerprints), len(set(fingerprints))], [len(members), 1]
        if not world.expect("N14", f"with a {self.story} member all finish alike", got, wanted):
            return
        for at, who in enumerate(members):
            config = self.root / who / "node.toml"
            text = config.read_text()
            for key, port in ("peers", PEER_PORT + at), ("clients", PORT + at):
                text = re.sub(f"(?m)^{key} = .*", f'{key} = "127.0.0.1:{port}"', text)
            config.write_text(text + "\n[witness]\nsame_disk = true\n")
            world.spawn(who, world.tidelog, "node", "--config", config)
        is_ready = until(lambda: call(PORT, "/readyz")[0] == 200, 60) is not None
        submit = "submit", "hello", "--cluster", self.root / "acme/cluster.toml", "--via", "acme"
        saves = is_ready and world.command(*submit).returncode == 0
        world.expect("N14", f"the cluster with a {self.story} member saves", saves, True)
        world.kill(*members)


def ceremony(world):
    """One member of four is honest, silent, garbles its dealing, or shows two faces."""
    founding = Founding(world, "true")
    founding.hand_round()
    founding.finish_and_save(MEMBERS)

    for story in "silent", "garbling":
        founding = Founding(world, story)
        dealing = founding.cheats_dealing
        if story == "garbling":
            text = bytearray(dealing.read_bytes())
            text[len(text) // 2] = ord("1" if text[len(text) // 2] == ord("0") else "0")
            dealing.write_bytes(text)
        founding.hand_round(withheld=dealing if story == "silent" else None)
        done = founding.step("acme", "check")
        is_named = bool(done.returncode) and "mallory" in done.stderr
        world.expect("N14", f"a {story} cheat is named: {done.stderr[-150:]!r}", is_named, True)
        founding.finish_and_save(MEMBERS[:3], "--without", "mallory")

    # The guide says to start again if the fingerprints differ, so these need not save.
    for step in "check", "close":
        founding = Founding(world, f"two-faced-in-{step}")
        founding.hand_round()
        founding.finish(MEMBERS, two_faced_in=step)
