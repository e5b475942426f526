# A half-made store passed for one with a genesis record

## How it showed
An independent test of the operator's tools killed `found finish` and ran it again. It reported success, and the cluster never started. Later tests had a newcomer meet a kill, a full disk or a read error at its handover.
It took its disk for lost, and with one more validator down nothing was saved.

## Cause
Making a store takes several writes. After the first, another attempt was told that the store exists, and took that for success. A failed read of the newcomer's mark also passed for no mark.

## Fix
A store with no record and no block is made anew, where a genesis record is due: before a founder's key file is written, or while a newcomer's mark holds. A failed read of the mark is repeated.

## Test
`a_founding_that_was_killed_before_its_genesis_record_writes_that_when_it_is_repeated` and `a_newcomer_whose_first_journal_cannot_be_written_at_once_still_votes_without_a_recovery`.
