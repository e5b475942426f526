# Testing tails, the seal's memory and the audit log's shares

An independent test, run by a model, read the fixes that gave pages a `tail`, let the export's seal remember what has gone, shared the audit log's disk, and refused open files of secrets. It then ran unchanged programs against them, also beside fb3491b7.
Each find was repeated, and passes without its trigger. The mends below have had no independent test.

## What broke

| case | kind |
| --- | --- |
| [An export could not be moved past a lost view key.](../bugs/clients/export-needed-a-lost-view-key.md) | regression |
| [Python's follower ended at a gateway of 0.4.0.](../bugs/clients/python-sent-a-tail-to-an-old-gateway.md) | regression |
| [A payee with a long tail got no page after a restart.](../bugs/reading/a-long-tail-was-never-compared.md) | regression, open over gRPC |
| [An application was rationed on a mostly empty disk.](../bugs/gateway/rotation-did-not-end-the-ration.md) | regression |
| [An upgraded exporter called honest rows refuted.](../bugs/clients/export-called-honest-rows-refuted.md) | regression |
| [The manual made a token file that was refused.](../bugs/clients/the-manual-made-an-open-token-file.md) | regression |
| [The books of a deferred trigger were not watched.](../bugs/clients/books-of-a-deferred-trigger.md) | incomplete fix |
| [A dropped trigger on the position went unnoticed.](../bugs/clients/dropped-trigger-on-the-position.md) | incomplete fix |
| [An adoption forgot the books.](../bugs/clients/an-adoption-forgot-the-books.md) | incomplete fix, partly open |
| [A failover emptied an unlogged table unnoticed.](../bugs/clients/a-failover-emptied-an-unlogged-table.md) | incomplete fix |
| [A rationed loop filled the disk with its refusals.](../bugs/gateway/refusals-took-the-last-ninth.md) | incomplete fix |

## What held

- 5,000 pages over three gateways with different view keys, periods and killed or paused mirrors had no false 409, and missed nothing.
- An invented payment got its 409 at another gateway, and after two restarts.
- A table and a reader with tails were exact after 2,171 payments, with two exporters, kills, two rotations of view keys and eight moves back.
- Old idempotency keys got their true outcomes at the writer and at a standby, and 503 in an outage.
- Token files in pipes, behind links and in closed folders went as documented.

## Not tried, and leads

It did not run a key's second use, real exposures, tokens at listed URLs, secrets other than a token file, or `tail` over gRPC. These leads come from reading, and were not followed:

- The file `exposed` is rewritten whole for each batch, so many pending keys at a change of parties may cost quadratic writes.
- An application's share counts attempts whose lines then fail, so retries at a full disk may use it up.
- A view that is left under the name of a renamed table of the books probably stops the export.
