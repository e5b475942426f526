# A mirror's bucket never advanced if it took fewer than four uploads at once

An independent test of nodes, run by a model, found this before any release had it.

## How it showed

A mirror had 18 MB to copy after an outage of its bucket. The server took two uploads at a time, for a second each, and answered 503 to more. Release 0.4.0 was done in 11 s. The new build put the same four packs every 5 s, and never got past them. Nothing was lost.

## Cause

[A mirror had begun to put four packs at a time](../../decisions/storage/packs-in-flight.md), whatever had become of the last four. And one failed put made it forget all packs of that step. So every try was the same try.
The second half had grown worse by itself, since a step now spans up to eight segments: a bucket that refused every fifth put never took a whole step.

## Fix

- Once one of several calls has failed, packs are put and read back singly until 16 have succeeded. That number doubles whenever going back to four fails, and shrinks again while four work.
- The packs before a failed one enter the catalogue, so the next try begins at the failed one. Those behind it do not, since copying goes on from the catalogue's end and would leave a gap. A validator's steps are as they were.

Repeating the failed puts singly within the same try was not built. It would double the wait for a bucket that hangs, and a pack whose read-back had just failed would get a second name.

The test's script now ends in 18 s with one or two uploads of a second, and in 32 s with two of three seconds. Each is one run on a busy machine.

## What it cost

After an outage the next 16 packs go singly. A server that takes two or three uploads is given one. Each return to four costs it a failed step, which is an alarm and a pause of 5 s, but a million packs have only 16 of those. A refused read-back still gets its pack a second copy, as any failed read does.

## Tests

`a_mirror_catches_up_with_a_bucket_that_takes_fewer_puts_at_once`, `a_bucket_that_takes_one_read_at_a_time_gets_few_second_copies`, `a_mirror_keeps_the_packs_that_it_put_before_one_failed` and `calls_go_singly_for_twice_as_long_each_time_that_a_round_fails` in the store.
