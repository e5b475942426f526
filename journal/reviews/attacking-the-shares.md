# Attacking the shares

*This page describes commit babd862, which was never released.*

liars.md says that whatever a peer makes a validator spend is charged to that peer. An independent review followed each input from the socket on,
and looked for what the table omits and for bounds that are false.

## What broke

**Empty frames were free.** A frame was charged for its body, or for one of 50,000 messages a second on the bulk connection. The count of padding allowed each frame 32 bytes
for TLS, and nothing charged those. By arithmetic, one liar could so send 10 to 14 Mbps where the table said 24 KB a second, and 42 could fill a link of 400 Mbps. Pacing would not have
seen it either, since it counts bodies. Parts of one byte did nearly the same with credit. A test of one connection reproduced it.

| remedy | why not, or why |
| --- | --- |
| Fewer messages a second | An honest download of 300 Mbps is thousands of parts a second from one mirror. |
| Count the framing against credit | Both ends would have to agree on it, which changes the wire. |
| **Charge each frame 32 bytes** | Chosen. A part with credit is excused if it has 512 bytes or more, so downloads pay next to nothing. |

Honest peers pay it too, on the control connection. That was not measured with 128 validators.

**A new connection was not charged for what it causes.** It makes a validator send everything again, just as `Resend` does. That message cost 20 requests, and
the connection none, and a liar can have 20 a second. In the simulator, with 64 validators and only 240 transactions a second, these were the bytes a second that one peer was sent:

| | from the median validator | from the busiest |
| --- | --- | --- |
| with leaders | 3,600 | 6,300 |
| and reconnecting | 9,500 | 53,000 |
| without leaders | 5,100 | 5,200 |
| and reconnecting | 14,000 | 42,000 |

That is within the share at this size and load, but nothing held it there. Now both cost 20 requests. A resending that is over the budget waits and is not dropped, since an honest
peer needs it.

**A timer spun with no liar.** One seed of the simulator ran for over ten minutes while its clock stood nearly still. While the order is late, the time at which the next batch is due receded as fast as
the clock went. If it was a nanosecond ahead, the orderer was polled every nanosecond for 2.5 s. A real validator would have kept its ordering thread busy for that long. The
time is now computed once, to the same value. A unit test shows this spin. That it was the seed's is likely and not proven, since the mend changes the history.
The simulator had a check for spinning, which knew only deadlines that had passed. It now takes those within a microsecond too.

## What the table lacked

These were reasoned and not run, and are now in the table.

- **Parts that have credit and belong to no answer.** They are ignored without blame, because a cancelled request leaves such parts too. The source still owes its answer, and so gets
  credit again. While it is just in time with its true answers, it can waste every turn that it gets. That slows downloads only.
- **What a mirror may send.** The table said one peer's share. On the control connection it is 200 KB a second, where a validator of 128 has 81.
- **What validators can do to a mirror,** and a source to a follower: see [attacking-mirrors](attacking-mirrors.md).

## What was not tried

None of these lies was run in the lab, so their harm to a percentile is unknown. Headers of IP and TCP cannot be charged by a process, and a liar can send one byte in each packet.
