# The exporter, against PostgreSQL's own documents

## The problem

An independent review gave a database a `statement_timeout` of 2 s, a slow trigger, and a backlog. The server cancelled each write, and the exporter repeated it with
the same rows, for ever.

## Timeouts

| option | why not |
| --- | --- |
| Exit with the reason. | A common default would stop the export at the first backlog. |
| Halve the write after each cancellation. | A write holds whole slots, and one slot can be too much. A lock outlasts any size. |
| Turn the limits off for the exporter's session. | Chosen. The manual already promised to wait for a lock or a trigger, and the exporter watches its own calls. |

`lock_timeout`, `idle_session_timeout` and `transaction_timeout` are of the same kind. The last is from PostgreSQL 17, and no test has run against that.

## libpq

The manual said that an address and TLS work as in libpq. Set beside the documents of PostgreSQL 15, that was wrong in these ways:

| libpq | the exporter did | now |
| --- | --- | --- |
| ignores `sslmode` for a Unix socket | failed, unless there were several hosts | the same as libpq |
| takes `sslmode = 'verify-full'` and `verify-ca` | refused them, and changed a password that held the words | takes them, and verifies in full |
| takes `system` as the root certificate, from version 16 | looked for such a file | the same as libpq |
| lets a later `host` replace an earlier | tried the earlier one first, which may be another server | refuses the address |
| falls back on a certificate's common name | refused it, with a wrong remedy | refuses it, with the right one |

The last matters because the recipes in PostgreSQL's manual make such certificates. Accepting them would take a verifier of our own, or OpenSSL.
