# Two restarts let a rationed application fill the audit disk

## How it showed

An independent test of the clients, run by a model, restarted a gateway whose audit log was never rotated. A retry loop left 2.3 of 20 MB, then 250 KB, and then nothing, so the other application got 503.

## Cause

Each process began with no bytes counted for anybody.

## Fix

A start samples 256 evenly spaced lines of the file, and charges each line's application a 256th of its length. Reading all of a day's 43 GB would hold the start up, and charging the whole file to whoever is refused first could hit the wrong application.

## What it cost

256 small reads at a start with `--applications`.

## Test

`a_start_finds_out_whose_lines_the_file_has` in `crates/gateway/src/audit/file.rs`.
