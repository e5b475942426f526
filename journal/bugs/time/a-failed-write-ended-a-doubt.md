# A short outage of the witness ended the doubt about a clock

## Who found it
An independent test of the core, run by a model.

## How it showed
All clocks leapt by 20 minutes, and the validators doubted them. Their witnesses were then away for a moment. With no restart and no confirmation all believed their clocks, the log's time leapt, and a punctual payment was later called late.

## Cause
A failed write ends the orderer, and the next one began without a count. So it applied the rule of a start, which believes a clock that is up to 30 minutes ahead of the log.

## Fix
The count goes by the machine's uptime, so it stays true while the process runs. Each orderer's summary has it, and the next orderer is given it before its first reading (T4).
It cost nothing. A failed write in a log that has long stood still no longer calls for an operator either. A halt of over 30 minutes still drops the count, since it looks like a suspension.

## Test
`a_failed_write_neither_ends_a_doubt_nor_begins_one`.
