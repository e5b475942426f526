# Python took odd statements that Rust refuses

## How it showed
[The review of agreed time](../../reviews/attacking-agreed-time.md) found two true statements in odd forms that passed only in Python: with an escape in the name `statement`, and with an attestation by a node id above 65,535.
Reading the code showed a third, which begins with 64 blanks.

## Cause
`tidelog verify` tells a statement from a receipt by its first 64 bytes, and its node ids have 16 bits. Python did neither.

## Fix
Python does both.

## Test
`test_odd_forms_that_tidelog_verify_refuses_are_refused`.
