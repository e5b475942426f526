# An empty folder that started before the outbox paid its keys again

## How it showed

It was left over from [the fix for standbys](standby-paid-an-earlier-key.md), with a test that was expected to fail. After the upgrade to signed payments, a gateway on an empty folder was the first of its account to start. It paid a key that the outbox had settled.
By reasoning, a standby did the same if 0.3.0 had imported the outbox.

## The cause

A gateway took the chain's silence for the word that the account had no earlier keys.

## The fix

Silence now means that it may have some. In a cluster that was founded with unsigned payments, a folder without the whole outbox refuses unknown keys until the chain is as old as the retention, or the operator gives `--forget-earlier-keys`.
An empty chain does not age, so the wait cannot end before the outbox has had its say. That removed a state from the promise, and the rule for keys that were taken before the chain told of an outbox.

We did not exempt accounts that a charter adds, since a firm that missed the enrolment gets one of those for its outbox.

## What it costs

In such a cluster a new payer gives the flag once. So does a gateway of 0.3.0 without an outbox, if it is upgraded before its account has signed for `--keep-hours`. Clusters that 0.3.0 or a later release has founded are not affected.

## The tests

`an_empty_folder_that_starts_before_the_outbox_pays_no_earlier_key_again`, and `an_empty_folder_waits_for_the_outbox_however_long_that_takes`.
