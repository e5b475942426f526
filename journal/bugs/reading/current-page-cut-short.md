# A current page that was cut short

## How it showed
Beside a slow validator, `GET /v1/log?current=true` at a gateway ended after 10 s, without a payment that had been saved
before, and said `current: true`. Its only cue was `retrieved`, which was the validator's word: a liar that overstated it kept
Python's `Gateway.read` going for ever, and one that understated it gave a page whose `next` was beyond it.
An independent review found it.

## Cause
The time limit of a page did not ask whether the read had reached its barrier, and `retrieved` was passed on unchecked.

## Fix
A current page ends only when it is full or has reached the barrier. What it has read is kept for a retry. Its `retrieved` is the
barrier's slot. For any page, `retrieved` is no less than the slots that were read, and no more than where the validator's answer ended.
Python first asks only for the proven end, and then for plain pages up to there.

## Test
`gateway::current` in the cluster tests, and `test_a_read_ends_though_its_first_page_overstates_the_log`.

## Cost
A current request for a rare topic far back in the log can take longer than 10 s.
