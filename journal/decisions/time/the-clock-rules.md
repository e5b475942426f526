# The clock rules of protocol 5

*When a clock is believed [has changed since](a-count-for-each-boot.md).*

**The problem.** Until protocol 4, a block's time was the median of minutes that lanes named in ticks. Entries did not carry a time, so a stall left them with a stale one, and a gate held them back until the ticks had caught up.
That gate had to give up in the end, since the waiting validator's clock might be the wrong one. It grew to 567 lines and four kinds of patience. More than a dozen pages of this journal are its bugs, and four known issues that gave wrong times remained.
A deadline needs more than it could ever give: a time in milliseconds that is bounded from both sides.

**The choice.** A proposal names a time, and honest voters wait for it (T1, T2). Waiting bounds the time from above. Refusing a leader's old timestamp bounds it from below, and only leader views can bear a refusal, so only their blocks are *checked*.
Where a validator cannot tell a false leap from a true one, it no longer guesses after a while. It stays in doubt until f + 1 peers or its operator agree (T4).

## What simpler rules did

A seeded model of votes and clocks, without messages, ran 2,700 histories of 4, 7 and 16 validators for each variant. The rules as chosen broke nothing.

| variant | what broke | histories |
| --- | --- | --- |
| Voters only wait | A late payment counts. | 2,562 |
| Deadlines count in asynchronous views too | The same. | 2,700 |
| Keys age by capped steps of the time, and not by beats | Liars split an outage into steps, and keys age early. | 1,814 |
| The log's time sets clocks | Liars ratchet the time ahead. | 2,578 |
| f + 1 peers set clocks | f liars and one wrong clock move the time. | 478 |
| Every leap is believed | One bad time server moves the time for good. | 898 |

## What building them changed

The model had no lanes, disks or messages. Each of these came from reading the rules against the code, and has a test that fails without it. None was measured under load.

- **A tick blocks its lane.** A voter that has restarted waits 10 s for the next beat, and every payment behind the tick waits with it. Worse, an owner would seal its tick during any stall, so the first 10 s after most stalls would have been lost in that lane.
  Abandoning a late tick costs a generation, and voids the batches behind it. Letting only idle lanes tick does not help after a stall. So the owner asks first: each answer to a ping names the highest beat that its sender would vote for, and the tick waits for a quorum of those. That costs one round of pings for each beat.
- **Times travel in the answers to pings, and not in the pings.** An idle validator does not ping, so a validator in doubt would have heard nothing. Now it pings, and gets what it needs. The round trip also bounds how old the named time is, so `status` can say that a clock is fast without blaming a slow link.
- **An empty disk looks like a log that has no time.** The first rule would have believed any clock on a replaced disk. The head now vouches for a clock only once the validator knows the order.
- **A machine that boots in 1970 believes that,** since it is not ahead of the log. When NTP set it right, it would have doubted the true time, and a whole cluster of such machines would have needed its operators. A count that is over a minute behind the log's time now counts as none.
- **A leader's cut must have a timestamp.** Otherwise a liar could lead for ever, on time, and no block would be checked. The voter looks at the whole cut, since the compact one can say anything.
- **A carrier must drop a payer's batch that has no timestamp.** It would get no vote, and one payer could block a lane.
- **A fast validator's tick would hold up the payments that it carries.** A tick leaves its timestamp out when f + 1 peers name earlier times.
- **A voter keeps a cut that it refuses.** With a wrong clock it would otherwise fetch each decided cut, a round trip after everybody else.
- **A validator in doubt seals an accepted batch again with its first timestamp.** That is still true, and waiting for the operator would break the promise that what is accepted gets ordered.

## Stored cuts

A cut gains a field, and postcard has no optional ones. An undecodable safety record means a damaged disk, and nothing would ever have deleted it, so a validator that was killed before the cut-over would have recovered at every start.
The two old kinds of record therefore keep their numbers, and are only deleted with their epoch. A cut without a timestamp keeps its old digest, so one function checks old and new decisions.

## How the operator confirms

| option | why not |
| --- | --- |
| A flag at the start | It ends up in a unit file, and then confirms every boot. It also needs a restart. |
| A signal | It needs the process's id, and tells the operator nothing. |
| A call to the client port | A token for reading or submitting is not the operator's, and the port may be open. |
| A socket in the data folder | Paths are limited to about 100 bytes, and programs that copy folders stumble over sockets. |

The command writes a note into the data folder, with its own reading of the wall clock and the uptime. The note covers only the next 20 s of that boot, and only while the two clocks keep their distance. The validator deletes it once it believes its clock, which is the command's answer.
A note that a backup brings back covers nothing.

A cluster on loopback always believes its clock. All its validators share one clock, so their agreement proves nothing, and a laptop's cluster is stopped every night. `doubt_on_loopback` turns that off, for tests and for practice. There is no switch the other way.

## A wrong guess

The first harness gave every test's cut no timestamp. The tests that expect a vote failed, as they should. But every test that asserts *no* vote in a leader view went on passing, now for the wrong reason. The harness therefore stamps a leader's fresh cut itself, and the tests of T2 build their proposals by hand.
