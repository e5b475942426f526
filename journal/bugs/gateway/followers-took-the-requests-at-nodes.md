# Some applications' followers shut another application's reads out

## How it showed

An independent test of the limits, run by a model, had six applications keep 64 followers each at a gateway whose mirrors had locked ports. A seventh got 503 for 55 of 60 reads, and up to 236 followers lacked a payment after 5 s.

## Cause

Each credential may have 64 reads. But a node counts the whole gateway as one client with 256 requests, and a follower takes up to two.

## Fix

At most 96 reads have requests at nodes, and [they take turns](../../decisions/gateway/charging-each-credential.md). In the same test, all 60 reads were answered, and no follower lacked a payment after 5 s.

## What it cost

Beyond 96 reads, a follower is late by about half a second for each further 96.

## Test

`a_modest_application_pays_and_reads_while_all_others_are_at_their_limits`.
