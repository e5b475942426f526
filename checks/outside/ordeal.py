"""The faults, one after another. Those that count among the f never add up to more than f."""

import random
import re
import time
from contextlib import ExitStack
from signal import SIGCONT, SIGHUP, SIGSTOP

from expectations import Expectations, is_in, says, status_code
from founding import new_client
from hogs import hogs
from port import Port

# A validator does not listen to a liar that it has caught for so long.
IGNORED_S = 20

# The lies that a liar tells by its own clock. The others need an occasion, and beside these may
# never get one: its clients are refused and its peers ignore it, so it has nothing to fork.
UNPROMPTED_LIES = ["flood", "miscode", "bad-encoding"]
# How often liars begin anew with all lies at once, if the first has met no occasion.
OCCASIONS = 5


class Ordeal(Expectations):
    def run(self, faults: list[str]):
        self.it.start(*self.all)
        self.until_whole()
        for fault in faults:
            print(f"{time.strftime('%T')} {fault}", flush=True)
            self.pen.note("fault", what=fault)
            getattr(self, fault)()
            self.until_whole()

    def kill(self):
        self.it.kill(*(nodes := self.some(self.f)))
        self.goes_on_without(nodes)
        self.gateways_go_on()
        self.it.start(*nodes)

    def kill_all(self):
        for _ in range(3):
            self.it.kill(*self.all)
            self.it.start(*self.all)
            time.sleep(random.uniform(0.1, 3))

    def kill_often(self):
        for _ in range(25):
            self.it.kill(*(nodes := self.some(random.randint(1, self.f + 1))))
            self.it.start(*nodes)
            time.sleep(random.uniform(0, 0.8))

    def pause(self):
        self.it.signal(SIGSTOP, *(nodes := self.some(self.f)))
        self.goes_on_without(nodes, seconds=12)
        self.gateways_go_on()
        self.it.signal(SIGCONT, *nodes)

    def cut_off(self):
        self.it.cut_off(*(nodes := self.some(self.f)))
        self.goes_on_without(nodes, seconds=12)
        self.gateways_go_on()
        self.it.heal()

    def cut_off_home(self):
        """A gateway's validator still answers it, but has nothing new to say."""
        self.it.cut_off(random.choice([0, self.n - 1]))
        time.sleep(2)
        self.gateways_go_on()
        self.it.heal()

    def split(self):
        """Neither side has a quorum."""
        self.it.cut_off(*self.some(self.n // 2))
        time.sleep(6)
        self.it.heal()

    def lag(self):
        """One link is slower than the log, and stays so while its validator loses its disk."""
        self.it.throttle(node := self.some(1)[0], mbps=2 * self.n)
        self.goes_on_without([node], seconds=10)
        self._spoil([node], self.it.wipe)
        self.goes_on_without([node], seconds=5)
        self.it.unthrottle()

    def storm(self):
        """Kills, pauses and cuts of any validators overlap, while one at a time loses its disk."""
        for how in self.it.wipe, self.it.roll_back, self.it.wipe:
            [victim] = self._back_up(self.some(1))
            for step in range(6):
                self.it.cut_off(*self.some(random.randint(0, self.f + 1)))
                self.it.signal(SIGSTOP, *self.some(random.randint(0, self.f)))
                time.sleep(random.uniform(0, 3))
                if step == 2:
                    self._restart_after(how, victim)
                self.it.kill(*(nodes := self.some(random.randint(0, 2))))
                self.it.start(*nodes)
                self.it.heal()
                self.it.signal(SIGCONT, *self.it.processes)
                time.sleep(random.uniform(0, 1))
            self.until_whole()

    def one_reader(self):
        """All others only vote, and the one that downloads must still prove all that it serves."""
        reader, *others = self.some(self.n)
        usual = {node: self.it.config(node).read_text() for node in others}

        def restart_others(setting: str):
            self.it.kill(*others)
            for node in others:
                self.it.config(node).write_text(setting + usual[node])
            self.it.start(*others)

        restart_others("vote_only = true\n")
        for node in others:
            self.until(node, "it still serves reads", lambda port: port.ask("/v1/log")[0] == 421)
        for _ in range(10):
            self.proves_alone(reader, writer=random.choice(others))
            time.sleep(1)
        restart_others("")

    def fill_disks(self):
        """First f disks, and then all."""
        for node in (nodes := self.some(self.f)):
            self.it.fill_disk(node)
        for node in nodes:
            self.until(node, "it has not halted", is_in("halted"))
        self.goes_on_without(nodes)
        for node in set(self.all) - set(nodes):
            self.it.fill_disk(node)
        time.sleep(6)
        for node in self.all:
            self.it.free_disk(node)

    def no_descriptors(self):
        """All at once can open no file, then only now and then, and then none as they start."""
        # A port closes a connection that has been idle for 30 s, and cannot take a new one below.
        for node in self.all:
            self.until(node, "it does not answer", is_in("voting"))
        for node in self.all:
            self.it.ration_descriptors(node, 0)
        for node in self.all:
            self.until(node, "it does not say that reads fail", says("Too many open files"))
        time.sleep(3)
        for _ in range(100):
            self.it.ration_descriptors(random.choice(self.all), random.choice([0, 1, 2, None]))
            time.sleep(0.05)
        for _ in range(5):
            self.it.kill(*self.all)
            for node in self.all:
                self.it.start(node)
                self.it.await_port(node)
                time.sleep(random.expovariate(1 / 0.01))
                self.it.ration_descriptors(node, 0)
            time.sleep(1)
            for node in self.all:
                self.it.ration_descriptors(node, None)
            self.goes_on_without([], seconds=0)

    def unreadable_files(self):
        """All start with a file that cannot be read: the journal, then one of each other kind."""
        for kind in "safety/journal", "own/0*", "chunks/0*", "blocks/*", "log/*", "*/manifest":
            self.it.kill(*self.all)
            with ExitStack() as spell:
                for node in self.all:
                    files = sorted(self.it.data(node).glob(kind))
                    file = random.choice(files[-4:]).relative_to(self.it.data(node))
                    spell.enter_context(self.it.unreadable(node, file))
                self.it.start(*self.all)
                if kind == "safety/journal":
                    for node in self.all:
                        self.until(node, "it does not name the file", says(kind))
                time.sleep(2)
            self.goes_on_without([], seconds=0)

    def reload(self):
        """SIGHUP at all, with a client who comes and goes, other addresses, and a broken file."""
        usual = {node: self.it.config(node).read_text() for node in self.all}

        def reload(outcome: str, edit):
            for node in self.all:
                count = lambda port: port.ask("/v1/status")[1].get("reloads", {}).get(outcome, -1)
                self.until(node, "it has no status", lambda port: count(port) >= 0)
                before = count(self.ports[node])
                self.it.config(node).write_text(edit(usual[node]))
                self.it.signal(SIGHUP, node)
                self.until(node, f"no reload is {outcome}", lambda port: count(port) > before)

        def guests_get(status: int):
            for node, guest in enumerate(guests):
                self.until(node, f"no {status} for a guest", lambda _: status_code(guest) == status)

        for _ in range(3):
            entry = new_client(self.it.folder, "guest")
            guests = [Port(self.it.folder, node, "guest") for node in self.all]
            reload("applied", lambda text: re.sub(r"10\.0\.\d+\.\d+", "127.0.0.1", text) + entry)
            reload("refused", lambda text: text + "no such key = 1")
            guests_get(200)
            reload("applied", lambda text: text)
            guests_get(401)
            self.goes_on_without([], seconds=0)
        for _ in range(100):
            self.it.signal(SIGHUP, *self.all)
            time.sleep(0.02)

    def hog(self):
        """Hogs beset all, of which half may open only 1,024 files, and other faults go on."""
        usual, self.it.descriptors = self.it.descriptors, 1024
        self.it.kill(*self.all[::2])
        self.it.start(*self.all[::2])
        self.until_whole()
        with hogs(self.it.folder, self.n):
            for fault in lambda: time.sleep(10), self.kill, self.reload, self.wipe:
                fault()
                self.until_whole()
                for node in set(self.all) - self.it.liars:
                    if Port(self.it.folder, node).ask("/livez")[0] != 200:
                        self.pen.note("failed", node=node, why="hogs keep a probe out")
        self.it.descriptors = usual

    def replace_in_turn(self):
        """An owner is cut off with a certificate, and all other disks are replaced in turn."""
        owner, *others = self.some(self.n)
        if self.f > 1:
            self._strand(owner)
            self._in_turn(others, self.it.wipe, away=[owner])
            return self.it.heal()
        # A recovery needs all three others, so here the owner must come back after each disk.
        for node in others:
            self._strand(owner)
            self._restart_after(self.it.wipe, node)
            time.sleep(2)
            self.it.heal()
            self.until_whole()

    def restore_in_turn(self):
        """Each validator goes back to a backup of one and the same moment, by the runbook."""
        self._in_turn(self._back_up(self.some(self.n)), self.it.restore, away=[])

    def _strand(self, owner: int):
        """Cuts an owner off after the votes for its newest batches have reached its machine, and
        before it has read them. So it makes certificates that nobody else sees."""
        others = set(self.all) - {owner}
        self.it.signal(SIGSTOP, *others)
        time.sleep(0.3)
        self.it.signal(SIGSTOP, owner)
        self.it.signal(SIGCONT, *others)
        time.sleep(0.5)
        self.it.cut_off(owner)
        self.it.signal(SIGCONT, owner)

    def _in_turn(self, nodes: list[int], how, away: list[int]):
        for node in nodes:
            self._restart_after(how, node)
            self.until_whole(but=away)

    def _restart_after(self, how, node: int):
        self.it.kill(node)
        how(node)
        self.it.start(node)

    def wipe(self):
        self._spoil(self.some(self.f), self.it.wipe)

    def corrupt(self):
        self._spoil(self.some(self.f), self.it.corrupt)

    def lose_files(self):
        """One part of a disk is gone, as after an operator has given up what could not be read."""
        for pattern in "log", "log/0*", "blocks", "blocks/0*", "chunks", "own":
            self.it.throttle(node := self.some(1)[0], mbps=4 * self.n)
            self._spoil([node], lambda node: self.it.lose(node, pattern))
            time.sleep(1)
            self.it.unthrottle()
            self.until_whole()

    def roll_back(self):
        self._spoil(self._back_up(self.some(self.f)), self.it.roll_back)

    def blackout(self):
        """All stop at once, and f come back with spoilt disks."""
        how = random.choice([self.it.wipe, self.it.corrupt, self.it.roll_back])
        nodes = self._back_up(self.some(self.f))
        self.it.kill(*self.all)
        for node in nodes:
            how(node)
        self.it.start(*self.all)

    def roll_back_all(self):
        """Beyond what the log can bear: the judge must find saved transactions gone."""
        self._spoil(self._back_up(self.all), self.it.roll_back)

    def _back_up(self, nodes: list[int]) -> list[int]:
        self.it.signal(SIGSTOP, *nodes)
        time.sleep(0.2)
        for node in nodes:
            self.it.back_up(node)
        self.it.signal(SIGCONT, *nodes)
        self.goes_on_without([], seconds=3)
        return nodes

    def _spoil(self, nodes: list[int], how):
        self.it.kill(*nodes)
        for node in nodes:
            how(node)
        self.it.start(*nodes)
        # A recovery must survive crashes of its own: one early, and one once it votes.
        time.sleep(random.uniform(0, 0.2))
        self.it.kill(*nodes)
        self.it.start(*nodes)
        self.until(nodes[0], "it does not vote", is_in("voting"))
        self.it.kill(*nodes)
        self.it.start(*nodes)

    def lie(self):
        """Up to f validators tell each lie alone, and all while others crash or lose disks."""
        lies = ["Equivocate", "Withhold", "BadChunks", "Stall", "Flood", "CheatClients"]
        lies += [{"Censor": {"victims": [0]}}]
        lies += [{"Miscode": {"batches_per_s": 10, "batch_bytes": 20_000}}]
        lies += [{"BadEncoding": {"batches_per_s": 10, "batch_bytes": 20_000}}, "Replay"]
        liars = self.all[-self.f :]
        # These come first, since a liar that has been caught is ignored for a while.
        self._tell(liars[:1], [{"Squat": {"batch_bytes": 200_000, "bare_quorum": True}}])
        if self.f > 1:
            # Its certificates come to light only when all their honest voters have new disks.
            self._in_turn(self.some(self.n - 1), self.it.wipe, away=[])
        self._tell(liars[:1], ["Reveal"])
        self._tell(liars[:1], ["Replay"])
        self.it.lie(liars[0], [])
        self.goes_on_without(liars, seconds=IGNORED_S)
        if self.f > 1:
            self.it.lie(liars[0], lies)
            for how in self.it.wipe, self.it.roll_back:
                self._spoil(self._back_up(self.some(self.f - 1)), how)
                self.until_whole()
        for told in [[lie] for lie in lies] + [lies]:
            self._tell(liars, told)
        for count in 1, self.f + 1, self.n - self.f:
            self.it.kill(*(nodes := self.some(count)))
            self.it.start(*nodes)
            self.goes_on_without(liars, seconds=2)
        # They stay silent for good, so the honest ones must finish without them.
        self.it.kill(*liars)

    def _tell(self, liars: list[int], lies: list):
        """The log must go on. The first lie is waited for, until it meets an occasion. Of all lies
        at once, so is each that needs none."""

        def told(name: str) -> int:
            return sum(self.it.told(node)[name] for node in liars)

        first = _name_of(lies[0])
        awaited = [first] if len(lies) == 1 else [first, *UNPROMPTED_LIES]
        before = {name: told(name) for name in awaited}
        for node in liars:
            self.it.lie(node, lies)
        self.goes_on_without(liars, seconds=3)
        if "CheatClients" in lies:
            self.gateways_go_on()
        if len(lies) > 1:
            self._give_occasions(liars, lies, lambda: told(first) > before[first])
        for name in awaited:
            self.until(0, f"nobody has told the lie {name}", lambda _: told(name) > before[name])

    def _give_occasions(self, liars: list[int], lies: list, is_told):
        """Liars that are ignored have no proposal or lock to equivocate with. So they keep the rules
        until they are heard again, and then tell all their lies anew."""
        for _ in range(OCCASIONS):
            if is_told():
                return
            for told, seconds in ([], IGNORED_S), (lies, 3):
                for node in liars:
                    self.it.lie(node, told)
                self.goes_on_without(liars, seconds=seconds)


def _name_of(lie: str | dict) -> str:
    """What a liar calls it in its counts."""
    [name] = [lie] if isinstance(lie, str) else lie
    return re.sub(r"\B([A-Z])", r"-\1", name).lower()


def faults() -> list[str]:
    """Every fault once, in a random order. Liars come last, since they use up the f for good."""
    first = "kill kill_all kill_often pause cut_off split lag".split()
    first += "fill_disks wipe corrupt roll_back blackout".split()
    first += "no_descriptors unreadable_files lose_files reload hog".split()
    first += "replace_in_turn restore_in_turn storm one_reader cut_off_home".split()
    return [*random.sample(first, len(first)), "lie"]
