# Why a resumed snapshot can still sign twice

**A process that is resumed from a snapshot of its memory can offer a second header for one height, and its peers then name it as a liar. The rules that we know to prevent this delay every payment or change the wire, so it stays a known issue.** No code was tried.

## The argument

Take a validator that offers a payer's batch without first hearing from anybody after that batch has come. Take a snapshot just before it comes. The original gets batch A, and offers it at height h.
The snapshot is then resumed, and gets batch B. Its memory is the same, and its clocks can be: a resumed machine's uptime goes on from the snapshot, and its wall clock is corrected only later. So it cannot tell its history from one in which the original gets B, and it offers B at height h.

So each offer's signature must wait for an answer that is asked for after its batch has come, and that only one of the two can get. That is a conditional write of the witness, or a round trip to a quorum.

| option | verdict |
| --- | --- |
| Let every offer wait for the witness. | It prevents the second header. [That was the rule once](two-writes-of-the-witness.md), and cost each payment one write and two syncs: about 75 ms with a busy witness of 50 ms, on a median of 687. |
| Send the chunks and an unsigned header at once, and the signature once the witness has answered. | Not tried. [A review](../../reviews/breaking-the-protocols-fixes.md) proposed it. It might cost no time, since the voters wait for their own witnesses meanwhile, but it changes the wire. |
| Wait only after a pause, or when the newest covered stamp is old. | The process sees no pause, and a busy one's stamp is always new. |
| Put a fresh random name of the incarnation into each header, and accuse only for two headers with one name. | The snapshot has the same name. One that is drawn for each header excuses every liar. |
| Accuse nobody for two headers of payers' batches. | It hides real equivocation, and a liar would use only those. |

## Why we accept it

The accusation is true: that seat's key has signed both headers, which is all that G12 says. Two headers harm nothing, since a cut names one by its digest. The resumed process fails its first write of the witness, so none of its votes leaves.
A plain batch waits for the witness anyway, so it is never signed twice in this way.
