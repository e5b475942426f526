# A quota for each lane

## The problem

In 0.1 [all lanes had one quota](quotas.md), of batches and of bytes, and it had to fit the busiest member. An independent
review filled one lane's 32 MB/s with valid junk. The time until a payment could be read went from 1 s to 26 s, and a single
client could do the same. By arithmetic, 42 such lanes add 116 TB a day. And transactions were not counted at all, although each
costs every reader a hash: 32 MB holds eight million of the shortest.

## The options

| option | verdict |
| --- | --- |
| A lower quota for all | It stops the busiest honest member first. The default at n = 128 was halved to 16 MB/s, which still lets 42 lanes add 58 TB a day. |
| Quotas that follow each lane's past use | A patient liar earns a large one. Not built. |
| **Each lane has its own, in the cluster file** | Chosen. Only the founders know who is busy. With 8 members at 10 MB/s and the rest at 1 MB/s, the 42 largest add 9.8 TB. |

Those sums are arithmetic. They help only if somebody sees them in time, so each firm asks for its rates when it enrols, and
`tidelog found deal` prints the sum for the f largest before anybody has agreed to anything.

## Wrong guesses

**That voters who each enforce a rate enforce it together.** A certificate needs only k of the n − f honest validators, so a liar
can ask different ones in turn. Voters now also count what blocks order, whoever voted for it (L7). In the simulator, with two such liars
of seven, for 60 s:

| a voter counts | seconds' worth of its quota that each liar got |
| --- | ---: |
| what it voted for | 103 |
| that, and what was ordered, with a burst of 10 s | 70 |

**That counting transactions is only the voters' business.** The client port handed the lane groups of up to 64 KiB, which may be
thousands of tiny transactions. One such group overdrew a small quota, and the honest lane stood still for a minute. Groups, batches
and the clients' windows now all follow from both rates, so the client waits and the lane keeps moving.

**That a lane is full at 80%.** An honest owner stops at 90%, so that seemed a safe mark for the alert. But a listed client gets 75% by
default, so that it cannot take everything from the others, and many members have only one. On a cluster of seven, such a lane stayed at
73% with 45,000 transactions waiting, and nothing was shown. The mark is now 65%. A lane that was given twice its busiest second never reaches it.

The other validators count a lane's use from the blocks, so its owner cannot hide it. Batches are left out of that figure, since an honest
lane uses all of those whenever that makes it quicker.

## What was measured

[`junk-16`](../../../scenarios/liars/junk-16.toml): five liars of 16 fill quotas of 1.5 MB/s, beside 20,000 payments a second on links of 200 Mbps.
One run each, just before 65ef5a2, on a shared machine whose cores were saturated. The second was cut from 80 s to 40 s.

| quota of transactions | junk ordered, tx/s a lane | payments saved, tx/s | saved, p50 and p99 | readable, p99 |
| --- | ---: | ---: | ---: | ---: |
| 128,000, the default | 125,000 | 20,025 | 0.72 s, 0.98 s | 1.6 s |
| 4,000 | 3,980 | 19,995 | 0.72 s, 0.97 s | 1.8 s |

So at this size the count made no difference to latency. It bounds what readers must hash and store: 45 million transactions in the first run.

## What is left

The defaults are meant for a very busy member, and founders who ignore the warning are little better off than in 0.1. Changing a quota
takes an edit and a restart at every firm.
