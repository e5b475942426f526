# Sharing a gateway among its applications

**Three queues had no owner: the keys that wait to be signed, the receipts that wait for their batch, and a client's surplus connections. Each now has a share for each credential, and a step in it takes constant time.**

## The problem

Stress runs of c7995528 stopped a firm's payments in three ways, with plain use. The figures below are from the same scripts, with four validators on loopback, on a machine at a load of about 70. Each is one run.

| load | before | after |
| --- | --- | --- |
| 1,000 a second in a lane of 1 MB/s, `--deadline 3s`, a stall of 20 s, and each cancelled payment paid anew | 0 saved and 3,600 cancelled a second, for good | 1,000 saved a second from the first 10 s on, and 1,200 cancelled in all |
| twice that lane's quota, with the deadline | 0 saved | 3,213 to 3,419 saved a second, which is the lane's rate, and none cancelled |
| 9,000 callers of one application, on two cores | 62 to 149 saved a second, and another application waited 39 s | 5,950 saved, against 5,309 with 1,500 callers, and the other waited 0.44 s |
| 3,000 callers fetch receipts of a million payments, in no order | about 100 a second, and another application's POST took 14 to 15 s | 19,347 in 6 s, and the POST took 0.18 to 0.29 s |

## The queue of keys

A cancellation takes as much of a lane's quota as a payment. So once the queue was longer than the deadline, it stayed so. These rules were thought through, and only the last was built:

| rule | why not |
| --- | --- |
| Refuse while the oldest pending key has waited half the deadline. | It acts too late. At k times the lane's rate, the newest key then waits k halves of the deadline. |
| Keep the pending keys to those that were settled in the last half deadline. | Where a save takes longer than that, each period lowers the limit, down to nothing. |
| Go by the charter's quota. | A thin link or a busy lane gives less, and several lanes give more. |
| **Keep the unsigned keys to those that were signed in the last third of the deadline.** | The time of a save is no part of it, and it needs no estimate but one counter. |

A limit that follows the rate would refuse a burst at an idle gateway, so there is a floor of 8,192 keys. In a lane of 1,000 a second that floor alone is beyond the deadline. So it falls to 256 once the oldest unsigned key has waited for half the target.
A first burst can thus still be cancelled in part, once.

Without a deadline the same rule holds with a target of 2 s, since a queue of `--pending-mb` was 78 s long in that lane, for every application. It is lifted while nothing is signed at all: what is taken during an outage is promised to be paid after it.

Signing stays oldest first. Taking turns there would have changed the numbers that lists, the journal and cancellations rest on, and a short queue makes it needless.

## Receipts

Each credential now waits for a turn among its own requests, and only then for one of the four that all share. The answers to its POSTs have a second such queue.
Requests for one batch used to share their work only while its cell was among the 16 newest. The cell now lives for as long as anybody waits for it, which is where the thirtyfold rate comes from.

## Connections

The port sorted all of a client's connections for each new one, under its one lock. Each client now has its idle ones in an ordered set. One that has been reused in the last second is not closed, since its caller would only connect again.

That was not enough: `/readyz` still broke. The refused connections had become strangers, 3,300 a second, and pushed the probe out of the strangers' 256 places while it waited for the log. They are now closed after their refusal. One run of that, with a debug build, had `/readyz` at 200, and saved 3,703 a second against 6,863 with 1,500 callers.

## What is left

The paying thread also looks up keys that are settled. A request of 50,000 retries held other payments up for 0.35 s by arithmetic, so a stream now offers 2,048 keys at a time. That is still 2,048 reads of the disk if the kernel has not cached them, for each of an application's streams.
