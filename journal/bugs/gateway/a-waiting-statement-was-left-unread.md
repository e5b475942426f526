# A statement that waited or was refused was left unread

## How it showed

An independent test of that day's fixes, run by a model, posted statements to `/v1/verify` beyond an application's limits. A refused sender saw a broken connection, and 60 statements that waited held a payment on their HTTP/2 connection up for 18 s. No release had this.

## Cause

Since statements are judged as they arrive, their turn was awaited before their bodies were read.

## Fix

The first 16 MB are read and charged first, as a receipt's are. A larger statement gets a turn at once or 429, and a refused one is read to its end.

## What it cost

A credential's fifth statement of over 16 MB gets 429, and does not wait. So do statements beyond 32 MB at once, as in 0.4.0.

## Test

`a_gateway_verifies_a_statement_of_more_than_16_mb` has a refusal before the verdict. Waiting on one connection has no test in the repository.
