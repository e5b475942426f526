# A newcomer recovered though all its peers were up, and liars then stalled the log

**Found by** an independent check of the promises, with seven validators and two liars. It is a regression of [the first witness](../../decisions/recovery/a-first-witness.md).

**How it showed.** At two of about five swaps of a seat, nothing was saved for over a minute. The newcomer abstained up to its horizon, the liars stalled, and so a quorum was lacking.
With one validator dead and a second killed just after the handover, the log stayed stopped, and `--moved` did not help.

**Cause.** A disk that has never had a witness asks all peers for their word, and asked at the same moment for a horizon, which needs only n − f answers. Those nearly always came first.

**Fix.** It asks for a horizon only after it has asked for the word for nearly 4 s. A first start beside a dead peer takes that much longer.

**What was left,** until [a quorum's word became enough](the-log-waited-for-a-newcomer.md). A peer that is dead, or withholds its word, still makes it recover. If f others fall silent within the 2W blocks of that, the log waits for one of them. Any validator with a new disk has the same moment,
and a newcomer counts among the f until it has restored. These ways out were weighed:

| option | verdict |
| --- | --- |
| Spare every newcomer the peers' word. | A snapshot from its wait, beside an emptied witness, would vote twice. A fork is worse than a halt. |
| Spare one that was waiting in this very process. | A snapshot that is put back also waits first, and then learns of its epoch. |
| Let `enrol` or `inherit` write a first note. | The witness is often named later, and a script that installs would repeat the step on a backup. |
| Let `--moved` lower a horizon that came only from this wait. | It is sound, but needs a new safety record that 0.3.0 takes for damage after a rollback. A mistake in clearing it would fork the log. Not built. |
| Have a first incarnation wait until 2f peers hold its stamp. Any n − f answers then expose it. | It is exact, and needs acknowledged stamps, which 0.3.0 does not have. This is the one to build with the next rise of the protocol. |

**Test.** `a_first_start_waits_for_the_word_of_its_slowest_peer`.
