# Clients: bugs

Each page says how the bug showed, its cause, the fix and the test. A later [decision](../../decisions/clients/README.md) may have replaced the fix.
The bugs that are open today are in [KNOWN-ISSUES.md](../../../KNOWN-ISSUES.md).

- [A bucket's secret in `node.toml` kept an upgraded node from starting](an-open-node-file-stopped-the-upgrade.md)
- [A client timed out on its rate, and was not told why (partly open)](silent-waits-for-a-rate.md)
- [A damaged proof locked a token out](damaged-proof-locks-a-token-out.md)
- [A frozen database held the exporter for ever](a-frozen-database.md)
- [A liar wrote to the terminal, and decided what `status` exits with](a-liar-at-the-terminal.md)
- [A member named like another's id got its token](name-like-an-id.md)
- [A newcomer that named itself in `--via` was not told to give its URL](a-newcomers-name-had-no-remedy.md)
- [A payment waited out its timeout on a dead connection](call-outlived-by-a-dead-connection.md)
- [A reload asked for a restart that then failed](reload-asked-for-a-restart-that-failed.md)
- [A reload said `applied` of changes that it ignored](reload-said-applied-of-a-path-and-a-name.md)
- [A restarted export went on behind refuted rows](export-went-on-behind-refuted-rows.md)
- [A restore under `export --follow` booked payments twice](export-undoes-a-restore.md)
- [A retry within the stated retry cache was logged twice](retry-cache-fell-short-by-a-batch.md)
- [A revoked client stayed in while the key file was unreadable](revoked-client-while-keys-are-unreadable.md)
- [A slow trigger stopped the exporter for good](a-slow-trigger-stops-the-exporter.md)
- [A survivor's export passed for complete while it was still downloading](export-that-passed-for-complete.md)
- [A table that no trigger wrote any more kept stopping the export](former-books-stopped-the-export.md)
- [A token that was shown to every validator](a-token-shown-to-all.md)
- [A token went to another firm's node](token-went-to-a-listed-url.md)
- [A trigger that files rows in a table of its own stopped the export](rows-filed-in-a-like-table-were-refused.md)
- [A trigger that makes child tables spun the export](a-trigger-that-makes-child-tables-spun-the-export.md)
- [A validator cut off a client that kept to its window](small-frames-at-a-validator.md)
- [A validator said "paid" to a gateway's client](validator-took-a-payment.md)
- [After a power cut, a client trusted retired keys again](retired-keys-trusted-after-a-power-cut.md)
- [An adoption forgot a table of the books that was missing just then](an-adoption-forgot-missing-books.md)
- [An adoption forgot the books (partly open)](an-adoption-forgot-the-books.md)
- [An export called true rows refuted, or spun, after its position was moved back](a-moved-position-was-called-refuted.md)
- [An export could not be moved past payments whose view key was lost](export-needed-a-lost-view-key.md)
- [An export of an empty topic looked complete](export-of-an-empty-topic.md)
- [An export went on behind a row whose signers it had convicted](export-forgot-that-it-had-convicted-its-signers.md)
- [An exporter followed a fork of the log](exporter-follows-a-fork.md)
- [An exporter of one topic could miss a fork](topic-exporter-misses-a-fork.md)
- [An exporter that was frozen in a `COPY` held up its spare](an-exporter-frozen-in-a-copy.md)
- [An exporter waited for a right that it never had](exporter-waits-for-a-right-it-never-had.md)
- [An old cluster file never caught up on a thin link](an-old-cluster-file-never-caught-up.md)
- [An upgraded exporter called honest rows refuted](export-called-honest-rows-refuted.md)
- [An upgraded port admitted view keys unasked](a-tokens-entry-admitted-keys.md)
- [Answers that filled a client's memory](answers-that-filled-the-memory.md)
- [Building an index ended the exporter](an-index-ends-the-exporter.md)
- [Clients gave up an upload that was still moving](clients-give-up-thin-uploads.md)
- [Clients that ignored their windows held up the others](clients-that-ignore-their-windows.md)
- [Creating an empty partition stopped the export](an-empty-partition-stopped-the-export.md)
- [Errors quoted secrets that were given as paths or URLs](secrets-in-paths-and-urls.md)
- [Errors quoted secrets](errors-quoted-secrets.md)
- [Firing deferred triggers early stopped the export, or changed what it booked](a-deferred-check-stopped-the-export.md)
- [Moving the export's position ended the late check](moving-the-position-ended-the-late-check.md)
- [One client's retries jammed a validator](retries-jam-a-validator.md)
- [One failed read locked an open port until the next restart](failed-read-locked-the-port.md)
- [One hung spare made a Python follower fall behind without end](a-hung-spare-and-python.md)
- [One liar hung or steered the Python client](a-liar-and-python-s-http.md)
- [One port's certificate vouched for every port](one-certificate-for-every-port.md)
- [Python accepted a statement that `verify` refused](python-accepts-a-malformed-statement.md)
- [Python gave a token to validator 0 if none was named](token-for-validator-0.md)
- [Python paid only the tail of an iterator](python-paid-the-tail-of-an-iterator.md)
- [Python passed over all its payments in silence](python-passed-over-its-payments.md)
- [Python refused a long statement, and returned a broken one](python-statement-too-long-or-cut-off.md)
- [Python took a list for a topic](list-taken-for-a-topic.md)
- [Python took a proxy's error for the server's refusal](proxy-taken-for-the-server.md)
- [Python took an answer that broke off in its headers for a lie](answer-cut-in-its-headers.md)
- [Python took odd statements that Rust refuses](odd-statements-in-python.md)
- [Python took view keys that everybody may read](python-took-open-view-keys.md)
- [Python's `Gateway` sent its token in the clear](python-token-in-the-clear.md)
- [Python's `follow("latest")` missed what was paid after the call](python-latest-began-too-late.md)
- [Python's current read through a gateway ignored its timeout](python-current-read-waits-for-ever.md)
- [Python's follower ended at a gateway of 0.4.0](python-sent-a-tail-to-an-old-gateway.md)
- [Revoking the last client opened a port, or failed](last-client-revoked.md)
- [Rows that arrived while a trigger was dropped were never booked](export-went-on-without-its-trigger.md)
- [Sound connections on a lossy link were given up again and again](a-lossy-link-passed-for-dead.md)
- [Survivors said ready though more than f validators did not vote](ready-without-voters.md)
- [The export did not watch the books of a deferred trigger](books-of-a-deferred-trigger.md)
- [The export ended before a restore had brought back the key that its trigger needs](export-ended-before-a-restore-brought-a-key.md)
- [The export guessed when a restore was over](an-export-guessed-the-end-of-a-restore.md)
- [The export never counted its rows](export-never-counted-its-rows.md)
- [The export passed the booking trigger by](export-passed-the-booking-trigger-by.md)
- [The export to an unlogged table had a silent hole](export-to-an-unlogged-table.md)
- [The export took a new server's tables for the old ones, and waited for a renamed trigger](export-took-a-new-server-for-the-old.md)
- [The export went on after its rows alone were restored](export-went-on-behind-old-rows.md)
- [The export went on behind an unlogged table that a failover had emptied](a-failover-emptied-an-unlogged-table.md)
- [The export went on behind rows that a crash had taken from an unlogged table](export-went-on-behind-a-crashed-unlogged-table.md)
- [The export went on beside books that were restored alone (partly open)](export-beside-books-that-were-restored-alone.md)
- [The export went on without a trigger on its position](dropped-trigger-on-the-position.md)
- [The export wrote into a database that was half restored](an-export-into-a-half-restored-database.md)
- [The exporter blamed the password for a certificate](exporter-blames-the-password.md)
- [The exporter refuses three rare kinds of certificate (partly open)](exporter-refuses-rare-certificates.md)
- [The manual's command made a token file that was refused](the-manual-made-an-open-token-file.md)
- [The token of a node that the cluster file lacks went to another node's URL](an-unknown-nodes-token-went-to-a-listed-url.md)
- [Tokens, TLS keys and passwords were taken from files that everybody could read](secrets-that-everybody-could-read.md)
- [With its home down, a client sent nothing for a minute after a stall](all-validators-disbelieved.md)
- [`read` printed Unicode's line separators as they were](unicode-line-separators-in-read.md)
