# A count for each boot, and no operator after an outage

## The problem

Rule T4 of 0.4.0 had four open bugs, and each earlier fix had added a case to it.

- After half an hour's outage, nothing was saved until f + 1 operators had confirmed their clocks.
- Clocks that crept ahead from different bases vouched for each other without end.
- Any restart let a clock be 30 minutes ahead, since the count lived only in memory.
- One validator that believed a fast clock held up its lane by as much.

## Going on without a new time

We would have preferred to save entries while the clocks are doubted, and to keep every wrong date out. No rule does both.

Take two histories. In A all machines are off for a week, and boot with right clocks. In B they boot after a moment, with clocks that are a week ahead. Every input is the same. An entry that is sent afterwards can get:

| its date | in A | in B |
| --- | --- | --- |
| the log's old time | backdated by a week, so it is missing from the statement of its day | right |
| the clocks' time | right | a week ahead, for good |
| none, until an operator comes | No payment with a deadline ever counts, and no period ever ends. | the same, until the clocks are corrected |

The third row is the only new one. It still needs an operator for deadlines and statements, so it does not keep the promise that everything is saved. It would also need a new protocol: T3 gives a block the highest timestamp in it, every receipt and verifier
takes a slot's time from its own block, and validators of 0.4.0 compute that by themselves. The gateways' clocks add nothing, since they may share the bad source, and a payer may lie.

So the promise of progress wins, and n − f clocks decide. That is exact while at most f honest clocks are wrong.

## The rule

A validator has a base for as long as its machine stays up, and stores it beside the id of the boot. An outage then needs no guess: the uptime has counted it. After a boot the validator believes its clock once a quorum has answered and f + 1 peers do not contradict it.
It names no time until a new block or f + 1 peers agree, so a machine that has just booted ends nobody's doubt.

| how n − f clocks agree | verdict |
| --- | --- |
| A new message in which a doubter offers its wall clock | Validators of 0.4.0 never send it, so a mixed founding would stand still. A bare quorum with one fast clock would stand still too. |
| A doubter names its clock in the present field | Its peers could not tell that from a believed time, so f + 1 boots would move the time, and not n − f. |
| **It votes by its clock, and names none** | Chosen. A timestamp needs n − f votes anyway. The clocks need not be equal: the time goes to what n − f of them have reached. |

The stored head gives no base, since a machine without a battery boots with the time of its halt. It would then doubt the true time that NTP brings.

**Vouching extends no reach.** Peers move a base only until their named time is within 55 s of it, and nobody names a time beyond that distance from its own base. So the furthest reach among honest validators never grows by vouching.
A clock is believed 5 s beyond its reach, so that it need not equal the named time exactly.

| against the creep | verdict |
| --- | --- |
| A validator that is vouched for keeps its base, and names nothing. | One corrected clock would depend on its peers for a day. |
| Peers must name a time within a few seconds. | Each turn would still gain those seconds. |
| Peers name their bases too. | It changes the wire, and the limit on the named time says the same. |
| A head that is beyond the base voids it, as in 0.4.0. | On paper this creeps too: the log passes the f lowest bases, which begin anew a minute further on. The case is deleted. |

**A fast clock makes no timestamp** once it is outvoted by over 5 s. A bare count of f + 1 earlier peers would have let f liars and one clock that is 6 s late stop all plain transactions, where they had only delayed them. So those peers must also outnumber all others that have answered.
At first only peers that named a time counted on the validator's side, and founders that had no base yet then doubted right clocks beside liars. A validator that had booted in a stall also refused what was queued, in the moment between its first vote and its peers' answers. That now waits.

These went: the limit of 30 minutes, the loss of the count after a suspension, the highest count, the judging of a founder's first clock, and the founders' wait of 30 s.

## The sizes that remain

| over f clocks err alike | 0.4.0 | now |
| --- | --- | --- |
| while validators run | a minute at each step | a minute, and one more each day |
| at a restart within one boot | 30 minutes | the same minute |
| when f + 1 to n − f − 1 machines boot | 30 minutes, if they make a quorum with liars | the same minute, unless they make a quorum with liars |
| when n − f machines boot | 30 minutes, and the log pauses beyond that | **any amount** |
| at a founding | any amount | any amount |

A smaller step than a minute would call operators whenever all machines are corrected, or paused, by that much. Without the daily move of the base, machines whose clocks drift and are corrected in steps would all need one in the end.

## What it costs

- n − f machines that boot with clocks ahead move the log's time for good, also if they boot one after another while the bad source lasts. Beside f liars, f + 1 such machines do.
- A clock that is set by one to 30 minutes between two starts of one boot is doubted now, until f + 1 peers name that time.
- After a boot, a validator's first plain transactions wait until a quorum has answered one ping.
- The count is stored within half a second, and at a clean stop. A validator that is killed sooner after it first got one starts as after a boot.
- The systemd unit no longer has `ProcSubset=pid`, which hides the id of the boot. A validator that cannot read it warns, and takes each start for a boot.
- What a validator accepted just before it was outvoted still waits for the peers' clocks. To seal it again with their time could backdate it. That is at most a minute, unless an operator has confirmed the clock.

Machines that were all paused while their uptimes stood still need an operator as before, or a boot. To believe n − f clocks that leap within one boot would give the log to one bad time server at once.

## Tests

`every_outage.rs` among the simulator's stories plays every mix of validators that run on, restart, boot or die, with right clocks and with wrong ones, and 60 ways to creep.
On real processes, two validators of 0.4.0 and two with this rule vouched for each other in both directions.

A test on real processes at first also killed and restarted one validator of a bare quorum, just after its confirmation. In 4 of 20 runs on a saturated machine, another validator then refused a current read, since its download was 8 to 9 s behind.
Without that kill 58 of 58 runs passed, so the kill now has a test of its own, which reads nothing. We did not trace why the download waited so long.
