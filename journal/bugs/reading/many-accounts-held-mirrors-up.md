# Mirrors fell behind an idle log once many accounts had paid

## How it showed
An independent test of limits, run by a model, had 512 accounts pay once among four validators and three mirrors. At 30 payments a second the mirrors were then up to 600 blocks behind, and a payee waited up to 22 s.

## Cause
Every block has the whole table of accounts, which is then 23 KB. All mirrors share 256 KB a second of each validator's feed, and an answer of a backfill held only 11 such blocks.

## Fix
Each row names the slot that changed it last, and no row is ever dropped. So a mirror names the end of its newest block, gets the rows from that slot on, and takes the others from its own table. In a backfill only the oldest block of an answer has all rows.
The table's root checks the result as before. After a false answer the mirror asks for all rows, since its own table is the false one after a fork.

A larger budget for the feed was the other option. It would have let lying mirrors draw more from a thin uplink, and left the backfill slow.

## What it costs
It takes wire version 8. A peer of version 7 is still sent whole blocks, and asked for them.

The bytes on the wire no longer grow with the accounts, but two costs still do, up to the limit of 512. The root is one hash over all rows, which is 36 KB of hashing for each block. And each node stores every block with its whole table, so its `blocks_mb` fills faster. The first needs a new protocol, and the second a new format.

## Test
`a_block_costs_a_mirror_no_more_bytes_once_many_accounts_have_paid`, in the simulator, for the feed and for a backfill. Forty accounts add 150 and 100 bytes to a block, where they added 2,950 and 1,490.
The case that found it now has mirrors at most 4 blocks behind, at 46 blocks a second, and the payee waits 0.4 s at worst.
