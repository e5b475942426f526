# An earlier release's index with over 255 runs could stop every start

## How it showed

An independent review asked, by reading, what becomes of such an index. A developer then showed the fault with a list of tables that was edited to have the rare numbers that it takes. Nobody has met it.

## Cause

An earlier release [let runs pile up](index-compaction-died.md), and fjall's list of tables counts them in one byte. It reads the others as further levels.
That hides no key, since the first of those has a run of either no table or over 16 million. Nearly always that is an error, and the index is made anew.
But if the first table that was not counted has a number like 256, and a checksum that begins with a zero byte, fjall panics at the empty run.

## Fix

Before fjall opens an index, the counts in each list must add up to its length. Otherwise the index is made anew.

## Test

`nor_does_it_stop_the_start_whatever_their_numbers` in `compaction.rs`.

## Cost

The gateway now names the crate `sfa`, which fjall already brought, to find that part of the list. No format changes.
