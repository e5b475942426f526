# Cancellations killed a gateway, or filled its folder for good

**Found by** an independent test of paying, run by a model, on real processes of 0.4.0.

## How it showed

- Five cancellations in a pending list of 100, later lines first, ended the process. It had 49 MB
  after three and 803 MB after four.
- 150 cancellations among 10,000 lines, in their order, took 2.5 GB of memory and 1.1 GB of a folder
  with `--disk-mb 100`.
- An application that paid 200 times a second in an outage, and cancelled what got no answer, filled
  100 MB with 2 MB of pending keys within a minute.
- In the last two cases the gateway never paid again once a standby had. It downloads a batch only
  with room, and its journal shrank only once it had downloaded.

## Cause

A cancellation got a new number behind all other keys, and took the rest of its list along. Each step
therefore cost as much as all that was pending, in three ways:

1. The moved keys were stored again, and nothing freed their earlier copies.
2. Their former places stayed as dead links. The next move walked those too, and appended their
   predecessors without merging them, which grew exponentially.
3. Each move left a gap among the numbers, and every entry of the journal listed all gaps.

## Fix

A cancellation takes its payment's place under the same number, and an entry of the journal says only
what has changed. Waste from any other source is bounded by one rule, and a full folder reads on.
[The decision](../../decisions/gateway/a-journal-of-changes.md) has the design and its cost.

Another independent test found a further case, which the same change mends. If a payment won against its cancellation across a
restart, or at a standby, the rest of its list was withdrawn although nothing conflicted.

## Tests

`crates/gateway/tests/folder/bounds.rs`. Its first test draws payments, lists, retries, cancellations,
outages, power cuts and takeovers. It bounds memory and journal after every step, and at the end checks
each key's outcome against its list.
