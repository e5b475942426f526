# The README had figures that were in no report

## How it showed

An independent review held the README's table against the reports. Reading at 300 Mbps beside liars had been shown for only 2 of 86 validators.
The shares of 74% and 64% were not over the whole run. The row with the kernel's TCP left out one member's 17 s, and 59,500 and 49,400 a second were in no report.

## Cause

The table mixed whole runs with their windows, and had two rows from runs whose reports were not kept. It named no commit.

## Fix

Those two rows are gone. The others say what was measured, over which time, and at which commit.

## Test

None runs. A second review compared the table with [the reports of e9e5586](../../measurements/results-before-gateways.md).
