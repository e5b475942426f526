# Carrying signed batches

## The problem

A gateway signs whole batches, and needs a lane for them (rule X6). A lane was built for bytes that its owner packs,
stores, promises and seals again. None of that fits a batch that somebody else has made and that cannot be split.

## What was chosen

**The carrier stores only the header.** The other option was to keep the bytes in `own/`, like any batch. That would let a restart go on
in the same generation, and would spare the carrier downloading the batch. But `own/` is also what the retry cache is loaded from. Signed batches
would push plain ones out of it, and a payer could sign plain bytes so that their retry got a position in a stale batch. The gateway has the bytes
on its own disk anyway. So a restart that finds a signed batch unordered opens a new generation, and the carrier downloads the batch like anybody.
Neither cost was measured.

**Shares go by client, by start-time fair queuing.** Plain round robin would let one client take most of the bytes with batches far above the advice, which must be
taken all the same. Streams of one client rotate, because all callers of an open port are one client, and a takeover comes on a stream of its own.

**A batch is sealed on arrival.** The lane's timer would make a batch wait a second time, after it has waited at its gateway. So signed batches
are held only to the average pace of heavy batches, and each busy sender may be one ahead. That lead is counted in batches. Counted in time, it would
have kept a lane still for several slow intervals after a stall.

**A repeat is found by walking the blocks.** An index of recent digests in the orderer would be empty after a restart, which is when gateways resend.
The walk ends at the batch's own predecessor, so it is one step for a new batch, and it is skipped for a batch that follows one of the same stream.

**A body needs the right to read.** A validator does not know which client holds which account. So a body for every client that may submit would open the whole log to it.

**Paying has a reserve of requests,** and its own turns for old acks. Sixteen payees of a gateway with `requests = 16` had stopped its payments. Lowering
the limit for reads would have left the refused readers' retries racing with the payer.

## A batch beyond a lowered allowance

The largest batch was half the allowance. An owner makes batches of up to 4 MB, and the least allowance is 4 MB. So after the allowance was lowered, an accepted
batch could get no votes, and its lane stood still behind it. A validator refused to start then, and told all operators to raise the quota again.
Splitting the batch would change the root under which retries wait. Now every allowance admits 4 MB, and the check at the start is gone.

## What the simulator found

It runs the gateways' real machine against real validators. In 1,500 seeds no mark, table, kind or answer was wrong. One seed ended with no key
finished for three minutes. Its saves took about 12 s, which is longer than the 5 to 10 s for which a copy yields, so three copies kept killing each other's first batch.
A wait of three times the shortest recent save was worse, with two such seeds: the only sample could be an outage of two minutes.
Now the wait doubles with each term that pays nothing, up to 16 times, and 3,000 seeds passed.

## What is slow

An order proof of an old slot needs acks from the peers, and a validator asks about 20 old blocks a second. So a copy that takes a proof with every batch
reads its chain no faster than that. An independent review measured 37 batches a second. The chain hash already proves each header, so proofs could be fetched only for the keys that are asked about.
