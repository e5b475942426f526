# A late mirror said "try again" for ever

## How it showed
An independent test asked a mirror that began with `--from` for the receipt of an early position. Each request waited 10 s and got 503.

## Cause
The port waited for a block that such a mirror never fetches. The existing test passed because its log was so short that the mirror had fetched that block on its way back.

## Fix
A request for a receipt or a batch before the mirror's first slot gets 421, as a read does, unless the mirror happens to have the block.

## Test
`a_late_mirror_sends_elsewhere_for_a_receipt_whose_block_it_will_never_have`, on real processes.
