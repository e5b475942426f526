# Lines that were never written used up an application's share of the audit disk

## How it showed

An independent test of the clients, run by a model, filled the audit disk with another file for a minute while an application retried. With the disk empty again, that application got 503 for its share until a rotation.

## Cause

An attempt's bytes were counted when they were promised, and nothing took them back if the write failed.

## Fix

A promise counts only while it is open. The task that writes the file adds each application's bytes after a write has succeeded.

## What it cost

None.

## Test

`lines_that_were_never_written_use_up_no_share` in `crates/gateway/src/audit/room.rs`.
