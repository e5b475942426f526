# Attacking sealed payments

This is an independent test of [sealing](../decisions/gateway/sealing-payments.md) and of [its readers](../decisions/reading/reading-sealed-payments.md), on real processes in network namespaces. It took the places of a third firm, of a mirror's operator, and of somebody with a payer's former keys.
It used the product's own interfaces and files, and is no review of the cryptography.

## What broke

### An export left holes

A payment that an exporter could not open got no row, and the position went on. A run with another party's keys, or with `--sealed`, therefore lost a payee's payments without a word.

| option | verdict |
| --- | --- |
| Record the public keys that have filled the table. | It would refuse after each rotation. |
| Record the parties, and demand the same set each time. | It would refuse a supervisor's table each time that a firm joins, and the first keys of a table that has begun in the clear. It also misses keys that a running exporter reads in the middle of a page. |
| **Record the parties that were held, and those of each payment that was left out.** | Chosen. A write needs all of the first list and none of the second. A table takes on a party exactly when that leaves no hole. |

### `verify` passed a file without its disclosures

Anybody can take a disclosure out of a receipt or a statement, and `verify` still exited 0. The manual of c7995528 tells scripts to go by a statement's exit code, and by the absence of `cancelled`.

| file without disclosures | what `verify --json` said |
| --- | --- |
| a statement of three payments | `"valid": true, "payments": 0`, and a new field that no earlier script reads |
| the receipt of a payment that had missed its deadline | `"valid": true` with its payer, and no `cancelled` |

A payee could thus hide payments from an auditor's script. Both now exit 1 unless the command has `--sealed`, and Python's `verify_statement` raises unless it has `on_unreadable`.
The price is that one broken payment makes a statement need `--sealed` or the payee's view keys. Nobody without those keys can tell a broken payment from a hidden one, so that is the true answer.

### A gateway that had missed the first list of parties sent plaintext

A packet capture looked for markers on their way to nodes, 15 s after the charter that turned sealing on in a cluster of c7995528's data.

| gateway | before | with the lease |
| --- | --- | --- |
| idle during the charter | sealed | sealed |
| paused during the charter, with a request waiting when it resumed | in the clear to one validator | sealed |
| restarted at a validator that had missed the charter, while the others were paused | in the clear to three validators | 503, and then sealed |

Those batches did not count, and no marker was found on a disk. But validators are the rivals from whom sealing hides payments. The earlier rule, to wait for any node's answer after a start, takes a lagging node's word.

| option | verdict |
| --- | --- |
| Refuse to pay in the clear once there is a view key. | It stops a firm for the days that a charter takes. |
| A barrier before each request | It leaves no gap, but doubles the wait, and lets a gRPC stream send one message for each save. |
| **A lease of 5 s, renewed by a barrier each second while requests come** | Chosen. Only a gateway that holds a view key and knows of no parties asks for it. |

The first version of the lease also held up retries of settled keys, which need no validator. An upgrade test found that. The gap that remains is in [sealing.md](../../docs/internals/sealing.md#what-every-member-still-sees).

### A half-copied key file stopped payments whose keys were in memory

Programs read their key files again after every handover, and failed if one could not be parsed. After a charter that rotated another firm's key, a gateway answered 503 for payments that it had saved while `/readyz` said 200, and `read --follow` exited.
Files are now read again only for a payment that does not open, which is the only kind whose answer they can change.

### `read` called a firm's own payment foreign

A founded cluster has no view keys beside its cluster file. The README now names the variable, and a read that finds no key says so once.

## What held

| test | result |
| --- | --- |
| Two runs of 24 clients at a gateway and its standby, with deadlines, cancellations and retries. Eight rotations each were paired with kills, pauses, a folder from before the rotations, and an empty one. One run had two mirrors of two shards. | 7,734 keys got 20,538 final answers, and no key got two different ones. The payer, the standby, the payee's gateway, a follower and statements at each mirror listed the same 7,151 payments, with the same data and disclosures. |
| One run of seven validators, with gRPC streams of 3 KB payments and six rotations, while the carrier was paused every two seconds | 72,660 payments, 23 hedges and up to four carriers at once. The payee read each once, where its payer was told. |
| Markers in the keys and data of those runs, in text, hex and base64 | None was in a node's folder, a log, a metric, a status page, the third firm's gateway, or its `read --copies`, which had over 1,000 stale copies. |
| A payee's view key from before a rotation | It read up to the rotation, and then failed with the name of the next key. |
| `--payer-keys` on a founded cluster | The former signing key got 503. The new one got 503, which named the view key, until that was appended. An earlier idempotency key kept its position. |
| A key file in 23 forms that editors save, and cut off at 120 places | 19 forms were read alike. Four were refused: an empty file, and those with colour codes, a NUL, or bare carriage returns. Every cut was refused, and no error quoted a secret. |
| 99,999 broken payments and a true one in one batch, over gRPC | Each was listed once across the pages, with one warning. |

No run counted parked batches, and none had delays on its links. The runs did not replay another account's ciphertext, which a test of the gateway does, and did not reach the limits on parties and topics.
