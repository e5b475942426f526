# A confirmation paid a key twice, and without it a busy gateway stopped for a day

**Found by** an independent check of the promises, run by a model, on real processes of c7995528 and
0.4.0. Our own notes had accepted both as costs.

## How it showed

All clocks began two days late under c7995528, and were then set right. After the cut-over, with the
`--confirm-earlier-times` that the manual recommended, a full folder forgot a key that was a minute old,
and paid it again. Without the flag and with right clocks, a gateway whose folder had ever been full
refused every new payment for one retention.

## Cause

Keys from before protocol 5 have no beats, so all of them count as young for one retention. They had to
fit into `--disk-mb`, which is sized for one retention's keys and not for the account's whole past. The
flag covered that gap by believing two clocks that nothing can check.

## Fix

The flag and the head start that it allowed are deleted. Those keys are kept beside `--disk-mb`, and the
new release can read them before the cut-over.
[The decision](../../decisions/gateway/keys-across-the-cut-over.md) has the options and the cost.

0.4.0 may already have forgotten keys on such a confirmation. So a folder of its format that lacks
batches of that time is believed only once the beats show again that they have expired.

## Tests

In `crates/gateway/tests/folder/former.rs`: `no_clocks_of_an_earlier_release_make_a_key_old`,
`a_busy_gateway_of_ec3b636a_reads_its_chain_again_pays_on_and_returns_to_its_limit`, and
`a_folder_whose_disk_cannot_hold_its_chain_answers_its_keys_and_waits_for_room_or_a_retention`.
