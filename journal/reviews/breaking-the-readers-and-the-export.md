# Review of the readers' and the export's fixes

An independent test, run by a model, read 6beb1cd6, afe486e9, aa7dd70d, 1315f53c and cd2b14f8, and tried to break them on unchanged programs. Its liars were proxies with the keys of one payer and of two mirrors out of four. Each find showed at least twice, and not in its control.

## What broke

| find | cause |
| --- | --- |
| A payee that reads period after period is never told to discard a refuted page, at a gateway or in Python's `Client`. | `Delivery` begins at slot 0 in a read by time, and clears the refutation before the search moves the read past it. |
| A follower that takes one page at its second gateway is never told by the first. | A gateway tells only the reads that begin no later than its own furthest page. |
| On PostgreSQL 14, a trigger that is disabled on one partition books nothing, and the export exits 0. Version 15 refuses. | Before 15 a partition's copy of a trigger is marked as internal, and the check passes over those. |
| `tidelog read --topic --limit` exits 0 although it has warned that signers contradict each other. | Reaching the limit skips `Delivery::conclude`. |
| After a refutation, gRPC reads with a limit, a loop of Python's `read`, and HTTP readers of the earlier release get the order to discard at every second call. | The first two cannot pass `discarded` on, and the third does not know it. |
| `export --follow` and `read --follow` exit while their file of view keys is written in place. The earlier release goes on. | Each foreign payment now looks at that file, and its error is final. |

## What held

- New readers and gateways beside nodes of fb3491b7, amid stalls, resets, kills and 8 charters: 14,797 payments and 364 complete reads, all right.
- fb3491b7's Python `Gateway`, and HTTP and gRPC readers that follow its documents, at a new gateway with shards and no liar: 10,998 payments, all right. That release's native Python client was not run.
- Honest mirrors that were down during a lie and came back, with or without a handover between. All four kinds of follower got the right slot.
- Python took 14 true statements for whole, with and without mirrors, and across a handover.

Two guesses were wrong. A stricter isolation level cannot hide an `ALTER TABLE` from a write, since the exporter sets its own. And a late signer's answer cannot outgrow the client's limit, since a page has at most 256 blocks. Both were settled by reading.

## The changed tests and promises

All are as strict as before, and G14 is stricter. The test of the OpenAPI description exempts six new items. No test produces two of them, which are the 409 of `/v1/statements` and that of `/v1/verify`.

## Not tried

The export behind refuted rows, thousands of open claims, and tables with thousands of partitions.

## What became of the readers' finds

A developer added this part.

| find | outcome | test |
| --- | --- | --- |
| A reader of periods was never told. | The check now goes by the slot at which the period begins. | `a_payee_that_reads_period_after_period_is_told_to_discard` |
| Readers that obeyed were told again for ever. | gRPC and Python can send `discarded`. A reader that does not is still told until a page takes it past the range, or the gateway restarts. | `whoever_was_given_a_refuted_page_is_told_its_slot_until_it_has_read_that_again` |
| A follower behind a balancer was never told. | Open, and in the known issues. Telling every later read would stop all readers of 0.4.0 until a restart. The fix needs a mark in each page that applications pass on. | An expected failure |
| `read --limit` exited with 0. | It waits for open contests, as every other end of a read does. | `a_read_that_is_ended_at_a_limit_fails_if_its_last_page_is_refuted`, for the library only |
| Followers exited on a half-written key file. | They wait for up to ten seconds. | `a_follower_outlasts_a_file_of_view_keys_that_is_half_written` |
