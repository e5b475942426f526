# A gateway counted its index twice, and said 429 too early

## How it showed

A tester found it on real processes, with no fault. On a disk with a quarter more than the budget and 96 bytes for each key, the outbox was full with a fifth fewer small payments than on a roomy one. After a restart it took some more.

## Cause

[An earlier fix](index-outgrew-its-quarter.md) took the disk to be the records and the free room. So the index counted by its keys, and again through the room that its tables took.
Merged tables are deleted only with the next segment, which a full outbox never adds.

## Fix

The size of the disk includes all tables of the index, also those that are merged or being written. It is measured at an opening, and after a sync once a second.

## Test

`an_index_that_has_its_96_bytes_a_key_takes_nothing_from_the_budget`. In the tester's case the records alone now fill the budget, and a restart changes nothing.

## Cost

The outbox asks for the size of each table once a second. No format changes.
