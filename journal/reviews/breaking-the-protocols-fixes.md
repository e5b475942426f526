# Attacking the fixes to the validators' protocol

An independent test, run by a model, read the fixes for false claims, parked batches, clocks, the first handover and old disks. It then ran unchanged programs against them, also beside validators of fb3491b7.
It found no fork and no lost transaction. Each find was repeated, and passes without its trigger.

## What broke

| case | result | cause |
| --- | --- | --- |
| Two of four validators start with clocks that are 20 s late, and NTP corrects them. All clocks then step by 50 s eight times. | Nobody doubts, and the log's time is 399 s ahead. Bases that are half a second apart do too, and so do two restarts. | Peers with another base are beyond a validator's own without any confirmation. So two groups take turns at vouching for each other. |
| Three clocks go to +55 s, 0 and −55 s, and then leap by 25 minutes. | The log's time follows, as at fb3491b7. | A count that is over a minute behind the head's time counts as none, so the rule of a start applies. |
| NTP sets the clocks of two of four founders before the log has a time. | All clocks are right, and nothing is saved in 94 s. fb3491b7 saves at once. | The other two are blind, and name no time. |
| A leaver's old disk is exposed, and the leaver restarts before it reaches a peer. | Three transactions are logged twice. | The exposure is kept only in memory. |

## What held

| load and faults | runs of about two minutes |
| --- | --- |
| Both releases side by side, with 4 or 7 validators: kills, pauses, cuts, charters, liars, small stores, and false claims on one core | 4 |
| Lost, copied and moved disks amid charters, beside small stores | 1 |
| 25 restores of a member's backup with its journal, under a flood of transactions that were each sent once | 2 |
| Kills amid handovers | 1 |

Under the load of the restores, fb3491b7 logged 76 transactions more than once, so the checker sees that bug.
An honest payer of 500 KB payments met no stall beside three stores of 20 MB while validators were paused. Its median wait was 0.44 s, against 0.23 s at fb3491b7, in one run each on a busy machine.

## The changed tests, by reading

Two were weaker than before. The others were as strict or stricter.

- `owners_that_take_turns…` allowed view 2 wherever no honest proposal of view 1 was heard. That excuses an honest leader whose proposal never leaves, which was the bug.
- The simulator's check of recovering validators paused during every write of the witness, and not only for what was said before the recovery.

The argument about resumed snapshots shows that the owner's signature must wait for the witness, and not that the whole offer must. A signature that follows its offer might cost no time, but changes the wire.

## Not tried

The 500 seeds of false claims, a run over the daily move of a clock's base, and an old disk whose validator has moved to another seat.

## What became of each find

| find | outcome |
| --- | --- |
| Clocks take turns at vouching. | **Open,** with an expected failure. The documents no longer claim the bound. [The bug's page](../bugs/time/small-steps-added-up.md) says why the proposed rule was not taken. |
| A clock swings back and leaps. | [Mended.](../bugs/time/a-clock-that-swung-back-could-leap.md) |
| A founding never saves. | [Mended.](../bugs/time/a-founding-stopped-when-clocks-were-set.md) |
| An exposed leaver restarts. | [Mended.](../bugs/recovery/an-exposed-leaver-forgot-that-at-a-restart.md) A leaver that hands on before its witness has answered stays open, and now has an expected failure. |
| Two tests are weaker than before. | Mended. [The story](../bugs/agreement/false-claims-under-overload.md#tests) goes by the rotation, and [the checker](../bugs/testing/a-held-message-was-taken-for-a-forgotten-one.md) judges a message when it is made. |
| The argument about resumed snapshots claims too much. | [Its page](../decisions/recovery/a-resumed-snapshot-signs-twice.md) now lists the signature that follows its offer as untried. |

No independent test has tried to break these three fixes.
