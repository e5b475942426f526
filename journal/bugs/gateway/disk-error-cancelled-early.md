# One failed write cancelled payments long before their deadline

## How it showed
An independent test of the gateway failed one write under `--deadline 1h`. A payment got 410 after 2 s.

## Cause
A start cancels all that was pending before it, since it cannot know how long it was down. Opening the folder again after an error counted as a start.

## Fix
The process keeps its clock and its keys' times across reopenings. The journal's clock would not have done: it is written only every 10 s, and stands still while the disk fails, so each halt would have put deadlines off.

## Test
`a_failed_write_brings_no_deadline_forward`
