# Batches sized by their lanes, and a window of 64

**Each batch is as large as its lane receives and disperses in 0.4 s, going by timed uploads. Up to 64 may be unanswered, and only those that may really be parked count against the room.**
With the same day's changes to lanes and to the gateway's driver, `giant-128` and `iso-128` keep their bounds in one cut run each. `drop-128` does not.

Times are in ms. "The model" is that of `crates/chain/src/policy/model`, as the mean of four histories. It is chaotic: a giant's p99 moves by 300 to 500 between histories, so smaller differences mean nothing.

## The ceilings

One account should save 94 MB a second, which is 80% of 1 Gbps. A save took 0.7 s on good lanes, and 1.4 to 3.3 s behind a thin one.

| ceiling | before | binds? | now |
| --- | --- | --- | --- |
| 32 batches of 4 MB in a save of 1.4 s | 91 MB/s | yes | 64 batches |
| the room of 128 MB and 51 batches, if every unanswered batch may be parked | 91 MB/s, and 34 MB/s among 128 accounts | yes | only those behind the first that is not dispersed |
| a full batch each 20 ms | 200 MB/s, but 100 with batches of 2 MB | after a pause | each 10 ms |
| four streams that upload, to downlinks of 200 Mbps | 100 MB/s | nearly | as many as 0.25 s of the own link hold |
| one stream's window of 4 MB | 40 MB/s over 100 ms, and 13 over 300 | no, a lane disperses less | the same |
| a lane's uplink at three times the batch, and its quota | 8.6 MB/s at 200 Mbps, and at most 14.4 | so it needs 7 to 12 lanes | the same |

## What the traces showed

On 128 machines at 017d4a04, the giant gave 4 MB to lanes that nothing had tested. One such upload took 1,603, was hedged after 2,594, and stopped the account for over a second.
In `iso-128`, 419 of 10,374 batches needed over 1 s for their certificates, and **the upload foretold it:**

| the upload took, per MB | under 100 | to 200 | to 300 | to 400 | more |
| --- | --- | --- | --- | --- | --- |
| batches | 8,157 | 1,446 | 426 | 164 | 181 |
| with a certificate after over 1 s | 0.5% | 6% | 22% | 48% | 70% |

A firm's first batch in a lane was that slow in 30% of the cases, and one in a lane that it had used in the last second in 1%. So an untried lane gets 256 KB first, and counts as twice as slow as is usual.
The timed uploads replace the upload window, the sharing of that window among streams, and the limit of four streams.

## What each change gains by itself

These are p99s of the model, from several steps of the work. So each row compares only with itself.

| change | case | without | with |
| --- | --- | --- | --- |
| a window of 64, and nothing else | 32,000 payments of 2 KB a second from Asia | 4,756 | 3,382 |
| the same | 44,000 from the leader's region | 10,754 | 10,398 |
| room only for what may be parked | 32,000 from Asia | 3,382 | 2,709 |
| bytes in place of four streams | 44,000 | 10,169 | 7,916 |
| sizes by the stated speeds | 32,000 | 2,262 | 1,644 |
| dispersed and hedged batches need no room, a stale one goes again alone, and 10 ms | 44,000 from Europe | 8,404 | 3,166 |
| a cold lane is costed for its full batch | 32,000 with a slower order | 4,938 | 2,266 |
| an outrun upload is hedged after 0.15 s, and its later steps get no further time | `iso-128`: the longest wait of the start | 4,069 | 3,318 |
| sizes by timed uploads | 32,000 from Asia | 2,939 | 2,371 |
| uploads during a pause of the gateway are not timed | gateways that stand still for 0.7 s in each second | 6,831 | 5,232 |
| a boast earns no more turns | two boasting carriers that withhold: the longest wait, in the tests' world | 4,550 | 2,050 |

At another step the model showed no gain from timed uploads. It has no lost packets on uploads, and the rule stays for the sake of the table above.

| the model | before | after |
| --- | --- | --- |
| 32,000 a second, whose home hangs | 2,179 | 1,759 |
| 32,000 from Asia | 4,756 | 2,050 |
| 44,000 | 10,754 | 1,814 |
| 44,000 from Europe, whose near lanes state about 100 MB/s in all | 15,151 | about 3,700 |
| `iso-128`, and the longest wait of its start | 1,844 and 4,488 | 1,812 and 3,074 |
| the lanes that it uses, and its batches a second | 68 and 274 | 72 and 279 |
| eight firms with bursts | 2,250 | about 1,950 |
| 40 small firms | 1,374 | 1,385 |

## On 128 machines

These are one cut run each, and **other parts changed between them too.** The second has the gateway's quicker driver and the lanes' quicker estimates, on machines that lost 11% of their processors, against 3.5%.
The third adds this policy without its last two rows, and changes to agreement, lanes and mirrors.

| | 017d4a04 | second | third |
| --- | --- | --- | --- |
| `giant-128`, 32,000 a second: p99 | 9,407 | 7,007 | 1,711, and a longest wait of 2,628 from its cold start |
| `iso-128`: p99 | 3,087 | 2,543 | 1,519 |
| its certificates that took over 1 s | 419 | 135 | 6 |
| its hedges | 204 | 59 | 12 |
| `drop-128`: p99 and the longest wait | 3,119 and 5,624 | 2,799 and 7,861 | 2,719 and 6,507 |

**In the drop this policy made a new mistake.** One lucky upload of 36 KB made a link of 10 Mbps look quick. The gateway then sent batches of 31 KB on six streams at once, also to collapsed lanes, whose tiny batches looked cheap.
Several connections on such a link lose so many packets that they carry half of what one does. Now a stream counts as at least 200 KB, one upload proves at most twice the usual rate, and a lane is costed for 200 KB.
The model has no losses, so it cannot show what that gains.

## The window and the age of keys

A reader leaves the next 32 batches out of a key's age, since they may have been signed before it was answered. To make that 64 would let an older copy overrate ages, and would have emptied several tests that sign 40 batches.
So the writer leaves out of `elapsed` the time during which over 32 were unanswered, and no reader changes.
**The cost is that the chain's running time stands still meanwhile.** An empty folder of an account that is always that deep takes keys for younger than they are, and reads further back. Folders that run go by their own clocks.

## Wrong guesses

- **Batches should grow as the window fills.** Larger ones are slower, which fills it more.
- **A late dispersal should lower a lane's believed rate.** The model showed no gain, and a real lane says *dispersed* at its estimated pace, whatever its link does.
- **A backlog should take any lane that is ready.** The giant's p99 did not improve, and it repeated more.
- **Nobody should be believed beyond the best third.** That mends the boasts too, but took `iso-128` from 1,789 to 1,945 and the European giant from 3,660 to 4,789.
- **A slow log may use the whole window for 5 s.** One history of an overloaded quorum then stalled for too long. We infer that the further small batches did that, but agreement had changed too when it passed again. Only full ones use the second half now.
- **Batches of 8 MB** were not built. By arithmetic they add 0.4 s to each save.

## What stands in the way

- 44,000 a second has run only in the model. From a region with few thick lanes it misses 2 s there, since the gateway does not turn to another region in time, and the room stops it behind each slow batch.
- A firm whose own link falls still hedges the batches at its home only after 1.5 s, and its validator's sockets keep the link for about 2 s.
- `large-firm-20` and `thin-uplinks-10` have not run on a quiet machine with this policy.
