# The order to discard looked like a passing failure

## How it showed
Python's `Client` raised `TimeoutError`, and a gateway answered 503 or `UNAVAILABLE` with "try again later". An application that did so kept the invented payment. The slot was only in the prose.
An independent test of reads beside lying mirrors, run by a model, found it.

## Cause
`Error::Misled` fell into the catch-all arms of both conversions.

## Fix
It is 409 with the member `slot`, `DATA_LOSS` with the metadata `tidelog-slot`, Python's `Misled` with `slot`, and the exit code 3 of `tidelog read` with `discard_from=SLOT`. The command prints no line of JSON for it, since scripts take every such line for an entry.

## What it cost
Applications meet a new status and a new exception.

## Test
`gateway/tests/reads/refutations.rs`, and `test_a_refuted_read_raises_its_slot_and_a_sound_one_says_what_it_has_discarded` in Python.
