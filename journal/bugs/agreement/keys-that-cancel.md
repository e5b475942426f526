# Two members with keys that cancel halted the log

## How it showed

An independent review enrolled two members with the voting keys x and −x. From n = 7 up they halted the log for good
with one proposal and two view changes, all truly signed. No restart helped.

## Cause

View changes are aggregated by the lock that they report, so the two got an aggregate to themselves. It cannot verify, since
its key is the point at infinity. `Tally::aggregate` found no false vote in it, and returned the sum unverified. An
honest validator stored that certificate and entered the next view, and its peers called it false and ignored the sender.

## Fix

What is left after the search for false votes is verified too. If that fails, the keys add up to zero, so no voter is honest:
all are thrown out and ignored. No check at the founding could find all such sets. Lane votes, lock votes and commit votes go
through the same tally, and the coin was already verified after it was combined.

## Test

`cancelling_keys.rs` in `protocol` plays the halt at n = 7 and 16 with real keys. `tally/tests.rs` has sets of three to seven keys.

## Cost

One more check of a signature, and only after a false vote.
