# Statements that nobody took cost a gateway gigabytes

## How it showed

An independent test of the limits, run by a model, asked for 64 statements of 200,000 payments from mirrors with shards, and took none. The gateway grew from 23 MB to 2,394 MB.

## Cause

All 64 passed the check for room before any had an answer. Each then made a page of up to 16 MB, and kept its unsent text, which was charged to nobody.

## Fix

Unsent text is charged to its credential's answers, and a statement waits for room before each part. Only four of a credential's statements make a part at once, since its size is known only afterwards. The same test ended at 367 MB.

## What it cost

A credential's statements are made four parts at a time. One that finds no room for its first part within 20 s gets 429.

## Test

`a_modest_application_pays_and_reads_while_all_others_are_at_their_limits` has 64 untaken statements, and bounds the gateway's memory.
