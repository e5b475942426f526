# An exporter that was frozen in a `COPY` held up its spare

## How it showed
The frozen one kept the lock on the position, and the spare waited for it for ever.
An independent review found it.

## Cause
The server's timeouts cover idle sessions and dead machines. This session is neither.

## Fix
An exporter waits 15 s at a time for the lock. It then ends any session that waits for its client in a `COPY` into the table, and has not
moved since the last look (`cli/src/export/frozen.rs`). That undoes only a transaction that was not committed.

## Test
`a_spare_gets_past_an_exporter_that_is_frozen_in_a_copy`.

## Cost
One more statement for each write. It takes PostgreSQL 14, and exporters with the same role; otherwise the spare waits as before.
