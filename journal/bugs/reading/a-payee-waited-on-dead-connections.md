# A payee waited 25 s after a firewall had forgotten its connections

**Found by** an independent test of a bank's working day, run by a model.

**How it showed.** New connections worked at once, and the payee got a saved order after 24.6 s.

**Cause.** A reader turned from mirror to mirror on connections that were all dead. Each was pinged after 5 s, and given up 20 s later.

**Fix.** Connections are pinged after 0.5 s, and a silent one is given up as soon as the node has answered on a new one. [The decision](../../decisions/clients/dead-connections.md) has the options.

**Cost.** An idle connection carries two pings a second.

**Test.** `a_client_replaces_a_connection_that_a_firewall_has_forgotten_even_while_it_is_idle`, and the times in `a_connection_is_given_up_soon_only_if_a_new_one_is_answered_soon`.
