# Two verifiers that differed

## How it showed
`tidelog verify` took an array of an object's values for the object. Python took `-0`, a byte order mark and UTF-16. So a liar could hand out a
receipt that convinced its holder, and not the payee.
An independent review found it.

## Cause
Each verifier inherited its JSON library's leniency, and rule F11 was silent.

## Fix
F11 now says how a receipt is spelled, and both verifiers refuse all four.

## Test
[docs/vectors/texts.json](../../../docs/vectors/texts.json), with these cases, duplicate fields and other odd numbers. `cli/tests/cluster/receipt_texts.rs`
and `clients/python/tests/test_vectors.py` check it.
