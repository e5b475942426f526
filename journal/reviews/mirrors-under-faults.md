# Mirrors under faults

## The problem

Mirrors, attested reads, hedged reads and Python's native client were each tested by their authors. An independent review ran them together as real processes, and compared what each reader
was shown with what the gateways had confirmed. It used four validators, three mirrors and `agree = 2`, on loopback, in a debug build on a busy machine. Its scripts were not kept.

## What held

The readers were `read --follow` by topic and whole, `read --current`, a gateway polled with and without `current`, and in the first run also `export` and Python.

| run | payments | outcome |
| --- | --- | --- |
| Two and then all mirrors killed, paused, wiped, rolled back, overwritten in places and unable to write. One began with `--from`, and was swapped for a new one. | 2,767 | Every reader had exactly the payee's 1,893. No payer waited over 0.65 s. |
| Each validator's disk replaced twice in turn, with mirrors and without. Then one validator killed, and the mirrors started empty. | 968 and 1,031 | Exact. The last restore took 1.1 MB from its peers with mirrors, and 1.8 MB without. |
| A cluster of 190bdfcc with 100 MB of unsigned payments and archives, upgraded and given mirrors and `agree`. Then every disk replaced, the mirrors' too. | 2,478 | Exact by topic. Each new disk downloaded the old log whole, as H11 says. |
| TLS and client certificates at every port, and a mirror killed. | 272 | Exact. |
| Proxies with the mirrors' keys before one, two and all three. They hid, changed and repeated payments, changed the payer, answered another challenge, and cut pages short. | 35 | `read` and Python were exact with one liar. With more they were exact or failed, and never wrong. |

The proxies' signatures were accepted when they signed the truth, so their lies did not fail for a mistake in the format.

## What was mended

**A locked mirror could not be named.** `--via MIRROR` with `--ca` failed with "no validator 5". The command checks the certificates by making a client that may fail over,
and only one that keeps to a node may have a mirror as its home. Since a token goes only to that home, no command could use a token at a mirror with TLS.

**A mirror that woke from a pause of 8 s was ready at once.** Its lag counts from when it learns of a slot, so what it has missed looks new.
Comparing its block with the validators' newest would not do, since the first messages that it reads on waking are old too. It now orders a barrier, as at its start,
whenever it hears f + 1 validators again after 6 s of silence, and is catching up until it has that slot. That costs one slot for each outage.
Reads with `current` were never affected.

**A refusal of compact receipts came only with the timeout,** because the pipeline took it for a broken stream and tried again. It now ends once f + 1 validators have refused, or all that the caller named.
One refusal is not enough, or a liar could end any pipeline. The error is still a timeout, with the reason and an unknown outcome: transactions travel with the wish, so a liar may have kept them.

## Python's deleted tests

No Rust test had a flood of pings, an oversized head, or a page of many crowded batches. The library passed all three unchanged, and they are now in `crates/client/tests/answers/memory.rs`.
It refuses the crowded page, where Python took it one batch at a time.

## What was left

- **Two mirrors that fall silent** made a follower with `--agree 1` late by 0.7, 4.0 and 4.1 s: it waits 2 s for each. Mirrors that trickle, and a log that was idle before, were not tried.
  With `agree = 2` two silent mirrors stop a read by topic anyway.
- **A removed mirror's id can be given to a new key.** After the reload the new mirror was ready in 0.6 s, and the old one was cut off. Readers check keys and not ids, so no list of used ids was added.
