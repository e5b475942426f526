# Building an index ended the exporter

## How it showed
An independent review held the lock of `CREATE INDEX` on the table for 50 s. The follower exited with "unexpected message from server",
and advised checking the password. No row was wrong.

## Cause
[An earlier fix](an-exporter-frozen-in-a-copy.md) limited every wait for a lock to 15 s, and then tried the write again on the same connection.
But when a `COPY` fails at its start, the library sends one `Sync` too many, and from then on takes each answer for that of another request.

## Fix
The limit holds only for the position's lock, and only that statement is repeated on a connection (`cli/src/export/table.rs`).
After any other failure the exporter connects anew.

## Test
`a_write_waits_in_its_session_for_as_long_as_an_index_is_built`.

## Cost
One more statement for each write.
