# SIGTERM left `received` lines of saved payments without an outcome

## How it showed

An independent test of the clients, run by a model, stopped a gateway whose streams were still being answered after 3 s. It exited with 0, and up to 100,000 saved payments had only their `received` lines.

## Cause

An attempt first marks itself as concluded, and then makes its lines. A stop that came in between found nothing to close, and its last sync overtook those lines.

## Fix

After closing what is open, a stop waits until every attempt has queued its lines.

## What it cost

A stop can take up to 5 s longer, if making those lines does.

## Test

`a_stop_waits_for_outcomes_whose_lines_are_being_made` in `crates/gateway/src/audit/trail.rs`.
