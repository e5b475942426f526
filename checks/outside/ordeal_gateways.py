"""The faults that are aimed at gateways."""

import random
import time
from signal import SIGCONT, SIGSTOP

from expectations import Expectations
from gateways import OUTBOXES, SHARED
from impostors import Impostors


class GatewayFaults(Expectations):
    def cut_off_home(self):
        """A gateway's validator still answers it, but has nothing new to say."""
        self.it.cut_off(random.choice([0, self.n - 1]))
        time.sleep(2)
        self.gateways_go_on()
        self.it.heal()

    def hung_home(self):
        """A gateway's validator hangs with many payments on their way, and later the gateway dies."""
        self.backlog_goes(lambda _: self.it.signal(SIGSTOP, 0))
        self.backlog_goes(lambda restart: restart())
        self.it.signal(SIGCONT, 0)

    def lose_a_gateway(self):
        """Of two that share an outbox, one dies with payments that the log could not yet save."""
        lost, other = random.sample(OUTBOXES[SHARED], 2)
        spared = self.firms.spared
        with spared(f"gateway-{lost}") as restart, spared(f"gateway-{other}"), spared("outbox"):
            self.it.kill(*self.all)
            keys = self.take_on(lost, count=20)

            def meanwhile():
                self.it.start(*self.all)
                self.until_whole()
                self.finishes(other, keys)

            restart(meanwhile)

    def impostors(self):
        Impostors(self).run()
