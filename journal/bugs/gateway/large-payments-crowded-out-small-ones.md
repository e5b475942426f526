# One application's large payments crowded another application out

## How it showed

An independent test of paying, run by a model, streamed payments of 20 KB into lanes of 1 MB/s. All 60 payments of a modest application with its own credential got 504.

## Cause

The queue counted keys, and always took 8,192 of them. With large payments that is all of `--pending-mb`, and over half a minute of the log's time.

## Fix

The queue, its rate and each application's share are counted in bytes, with floors of 4 MiB and 128 KiB. In the same test all 60 were saved, after 3.0 s in the median.

## What it cost

A sudden burst of over 4 MiB of large payments at an idle gateway gets 429 over HTTP until the queue has moved. A stream only waits.

## Test

`large_payments_make_nobody_wait_longer_than_small_ones` in `crates/gateway/src/queue.rs`.
