# A spare believed a thief who had lowered the retention

## How it showed

In an independent test of the gateway, a thief lowered an account from 72 hours to none. The spare then kept its own 24, and paid a key of 30 hours again.

## The cause

A spare doubted an earlier key's times, but obeyed its lowering.

## The fix

A lowering lasts only as long as the signing key that made it. The promise remembers the longest retention that it has replaced, and a higher key goes back to that. The rule needs no slot of the theft, so a used folder and an empty one agree.

## What it costs

A firm that has lowered its retention gives `--lower-keep-hours` again with its next key, or gets the former hours back.

## The test

`a_lowering_ends_with_the_signing_key_that_made_it`.
