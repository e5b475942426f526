# Carrying the late check across an export's restarts

## The problem

The export of a topic commits a row once `agree` signers attest. G14 lets a further signer refute it up to 64 blocks later, and [the tables kept no trace of that](../../bugs/clients/export-went-on-behind-refuted-rows.md). Storing the verdict mends only a third of it. The exporter can be killed before the verdict, or the database can be down when it comes. And a run without `--follow` ends at once, so it hardly ever gets one.

## The rule

Each write stores the *tail*: the first slot on which a signer is still silent, and a digest of the rows from there on. Every exporter begins its read at the tail, and compares before it writes. If the liars still lie, its own client has those claims under review again. If they have stopped, the digests differ. A standby compares at each of its writes, so it also checks the exporter beside it.

A verdict or a difference is stored as `refuted_from`, and breaks the seal. It names the start of the tail, since all of that has rested on the same liars.

| option | why not |
| --- | --- |
| Only break the seal. | The remedy of a broken seal is to adopt the tables at their next slot, which keeps the false rows. |
| Put the slot in the column `seal`. | Any guard clears that, and so does the restore of a dump. |
| Commit a row only when all signers are heard. | With one mirror down, rows would be 64 blocks late, which on an idle log is an hour. With a limit on that wait, the hole stays. |
| Store the claims themselves, for the next client to review. | That is a new stored format of the client's, of up to 32 KB in each write. Reading again needs none. |
| Compare with the table's rows. | The exporter has no right to read them, and their owner may have deleted them. |
| Always keep the last 64 pages as the tail, and ask the client nothing. | In a catch-up those can be the whole table, all of which an operator would have to take out of the books. |
| New columns, and a version 8. | The exporter may not alter its tables, so every export would stop at the upgrade until its owner adopts it. The column `landmark` is JSON already, and 0.4.0 ignores the new members. |

## Limits

When two exporters disagree, the one that compares cannot know which of them was misled. It stops the table either way, and the operator may then discard true rows and export them again.

An exporter that reads the tail again and convicts too many signers fails without a verdict on the table. Nothing is written meanwhile, and the first run with other signers gives the verdict.
