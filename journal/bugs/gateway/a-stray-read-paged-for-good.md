# One stray read made a gateway that may only pay page for good

## How it showed

An independent test of that day's fixes, run by a model, made one read at a gateway whose nodes let it only submit. `cannot_read` stayed 1. No release had this.

## Cause

The gateway went on trying for as long as it failed.

## Fix

It stops, and clears the gauge, a minute after its applications' last read.

## What it cost

An application that tries less often than once a minute raises no alert.

## Test

It has no test in the repository, since that would take over a minute.
