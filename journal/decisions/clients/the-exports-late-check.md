# Carrying the late check across an export's restarts

## The problem

The export of a topic commits a row once `agree` signers attest. G14 lets a further signer refute it up to 64 blocks later, and [the tables kept no trace of that](../../bugs/clients/export-went-on-behind-refuted-rows.md). Storing the verdict mends only a third of it. The exporter can be killed before the verdict, or the database can be down when it comes. And a run without `--follow` ends at once, so it hardly ever gets one.

## The rule

Each write stores the *tail*: the first slot on which a signer is still silent, the slot at which the table ends, and a digest of the rows between them. A tail counts only while the position still ends there, [which the first version took for granted](../../bugs/clients/a-moved-position-was-called-refuted.md). Every exporter begins its read at the tail, and compares before it writes. If the liars still lie, its own client has those claims under review again. If they have stopped, the digests differ. A standby compares at each of its writes, so it also checks the exporter beside it.

A verdict or a difference is stored as `refuted_from`, and breaks the seal. It names the start of the tail, since all of that has rested on the same liars.

An exporter can also convict so many signers, about a slot that the table has, that it cannot read the tail again. That is a verdict too. The first version called it a harmless limit, since "nothing is written meanwhile". [That was wrong](../../bugs/clients/export-forgot-that-it-had-convicted-its-signers.md): the next exporter knew nothing of the conviction, and wrote on.

| option | why not |
| --- | --- |
| Only break the seal. | The remedy of a broken seal is to adopt the tables at their next slot, which keeps the false rows. |
| Put the slot in the column `seal`. | Any guard clears that, and so does the restore of a dump. |
| Commit a row only when all signers are heard. | With one mirror down, rows would be 64 blocks late, which on an idle log is an hour. With a limit on that wait, the hole stays. |
| Store the claims themselves, for the next client to review. | That is a new stored format of the client's, of up to 32 KB in each write. Reading again needs none. |
| Compare with the table's rows. | The exporter has no right to read them, and their owner may have deleted them. |
| Always keep the last 64 pages as the tail, and ask the client nothing. | In a catch-up those can be the whole table, all of which an operator would have to take out of the books. |
| Take any conviction in the tail for a verdict. | One mirror that lies could then have true rows discarded, although the other signers can still serve the comparison. |
| After convicting the signers, compare the tail with whole batches. | That would spare true rows. But the honest mirror may be away again by then, and the conviction would still have to be stored. It was not built. |
| Keep the tail of a position that was moved back. | Its digest would have to be compared at a slot that the table has not reached, by a read that writes nothing until then. It was not built. |
| New columns, and a version 8. | The exporter may not alter its tables, so every export would stop at the upgrade until its owner adopts it. The column `landmark` is JSON already, and 0.4.0 ignores the new members. |

## Limits

When two exporters disagree, the one that compares cannot know which of them was misled. It stops the table either way, and the operator may then discard true rows and export them again.

An exporter that has convicted too many signers cannot know whether they had also lied to the one that wrote the tail. So that verdict can hit true rows too. With the usual two of three, it takes two mirrors that lie.

The check finds a false row only if the liars stop, or an exporter hears the honest mirror, within 64 blocks. A run without `--follow` does not wait for it. In an independent review, eight such runs in a row missed a mirror that was 0.3 s farther.

A verdict is only in memory until the database has it, so an exporter that is killed in between leaves just the tail. Moving the position dropped the tail, [until a later fix](../../bugs/clients/moving-the-position-ended-the-late-check.md).
