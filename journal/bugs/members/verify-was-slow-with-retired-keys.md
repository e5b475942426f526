# `verify` took 50 ms for each receipt once keys were retired

**What happened.** Once more than f keys of an epoch are retired, `verify` has the present members confirm each receipt of that epoch. A file of 9,972 receipts took 1.8 s offline, and had not finished after 250 s online.

**Why.** It fetched fresh acks on each receipt's own block. A node asks its peers about 20 old blocks a second at most, so that clients cannot use up its budget with them.

**The fix.** A page receipt already holds its block, so only that block's hash needs confirming. Gateways prove old blocks by their descendants, with one set of acks for 256 blocks, and `Client::confirm` now does the same.
An answer that lacks the slot's block is the source's lie, and not a sign that the receipt is forged.

200 receipts, each of its own block, took 0.21 to 0.26 s on a busy machine with a debug build. `verify --renew` still fetches acks for each block, since it writes them into the receipts, and took 10.0 s for the same file.

Compact receipts, which `submit --lines` writes, still went one by one after that fix, since only the batch confirms what their leaf says. That batch is now fetched once for its slot, and its block is proven like any other.
Of 10,000 such receipts, 976 were confirmed in 10 s before, by a release build. A debug build now takes 2.4, 2.7 and 2.7 s for all, and 1.4 to 1.6 s offline, on a busy machine.
A gateway also ordered a barrier for each `POST /v1/verify` of such a receipt. It believes a new receipt by the keys that it knows, so it now confirms an old one by those too.

`one_answer_confirms_the_receipts_of_many_blocks_and_no_forged_one` counts the requests.
