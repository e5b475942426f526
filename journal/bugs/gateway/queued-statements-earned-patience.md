# A dozen statements crawled beside a silent mirror

## How it showed

An independent test of that day's fixes, run by a model, fetched twelve statements of 26 MB while one of three mirrors hung. Each had 4 to 5 MB after 70 s. No release had this.

## Cause

A statement may wait for a late signer for half of its time, and that included its time in the queue for one of the four places. So every page waited the full 3 s.

## Fix

The time for which a statement is paused does not count. All twelve then ended in 45 s, against 13 s before statements had places.

## What it cost

Beside a silent mirror, many statements of one credential still take about three times as long as they did.

## Test

It has no test in the repository.
