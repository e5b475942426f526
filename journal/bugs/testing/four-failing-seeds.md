# Four seeds of the simulator failed

**Found by** the last checks of 0.3.0. All four were the simulator's own faults.

| seed | how it showed | cause | fix |
| --- | --- | --- | --- |
| 728925496 | A validator "counts its horizon from undecided instance 48". | Five of seven had sent commit votes, so it was decided. A liar made the certificate from copies of the votes, and showed it only in its answer to the recovering validator. The check learned of decisions only from agreement's own messages. | It also notes a true decision in such an answer. Later lock votes are held against that too, so the check is stricter. |
| 728871583 and 728871976, with `--resizes` | A drafted charter had `RepeatedNode`. | The founders' keys and the world's random numbers came from one seed. A key that was drawn early in a history could be the very bytes of a founder's. | New keys come from a generator of their own. |
| 728871786, with `--resizes` | A leaver never handed on, so its newcomer was never started. | There were two. The simulated leaver chose its member by the clock, every 10 s, and with five seats that was always the one liar. Once that was mended, the liar fell silent, and three honest validators were no quorum without the newcomer, which shares the leaver's machine. | The leaver turns to the next member. Its machine goes to the newcomer if fewer than q honest validators are left and the log has stood for 60 s. |

The notes of 0.3.0 named only the second cause of the last seed. We found the first because the members' queues were empty, which a missing quorum would not explain.
That seed has played another history since the simulator's gateways forget keys, so both fixes were tried on the code of 0.3.0. It failed with the first alone, and passed with both.

**Tests.** `a_horizon_may_count_from_a_decision_that_only_a_liar_has_shown` and `no_new_key_repeats_a_founders`.
