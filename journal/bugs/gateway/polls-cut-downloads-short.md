# One application's polls made another's reads throw their downloads away

## How it showed

An independent test of that day's fixes, run by a model, had 60 reads of a backlog, 40 idle followers and a poller on a link of 20 Mbps. The reads got 21 of the 175 MB that it carried. No release had this.

## Cause

Each poll took a turn from the credential that held most, at once and in the middle of a page.

## Fix

Credentials with fewer than 8 turns have a reserve of 24. A turn is taken away only after its first page, or after a wait for that which doubles. A read that is behind keeps its turn for four times what its first page took. The reads then got 65 MB, and each got payments.

## What it cost

A gateway can have 120 reads at a node, and not 96. Turns still waste much of a thin link: with no read waiting, the same reads got 123 MB.

## Test

`polls_cut_no_page_of_another_application_short` in `crates/gateway/src/budget/turn.rs`.
