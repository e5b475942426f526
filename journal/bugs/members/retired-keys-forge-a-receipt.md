# `verify` passed what retired keys had forged

## How it showed

An independent check of the promises gave two of four validators new keys, and signed "pay mallory 1000000" with the old ones. `verify` noted that the keys were retired, and exited with 0.

## Cause

A proof was judged by the keys of its own epoch, however many of them were known to be retired. Renewing was left to the user.

## Fix

Once more than f keys of a proof's epoch are known to be retired, `verify` proves the present epoch by a barrier, and has its members confirm the proof. Otherwise it fails.

| proof | how it is confirmed |
| --- | --- |
| a page receipt | Its order proof is fetched anew. |
| a compact receipt | The receipt of its position is fetched, since validators may no longer sign checkpoints. |
| a statement | Its period is read again, and the payments are compared. Confirming only its last block would be cheaper, but pages that rest on checkpoints name no block. |

Renewing had a gap of its own. It replaced the block without comparing, so a true transaction with a forged payer or time was renewed, and the forged payer was printed. Both are now compared.

Python's `verify` contacts nobody, so it raises `RetiredKeys`, and `Client.renew` and `Client.verify_statement` confirm.
The cost is that an auditor who is offline must say `--accept-retired-keys`. A verifier that knows of no handover still relies on the keys that it knows.

## Test

`a_receipt_of_retired_keys_…` and `a_statement_of_retired_keys_…` in `cli/tests/cluster/readers/retired_keys.rs`, and `clients/python/tests/test_retired_keys.py`.
