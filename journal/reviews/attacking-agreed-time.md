# Attacking agreed time

An independent review looked for wrong answers in [agreed time and statements](../decisions/time/agreed-time.md), by reading and on real processes. No false statement passed.

## A gateway did not learn that a period had ended

A gateway keeps the reader of an HTTP request for the next one, and a reader asked only once where its period ends. If the period was open then, later answers had the log's length as `retrieved`, and not the period's end.
Python's `Gateway.read(until=…, current=True)` then waited for ever for slots that no page would have, in two runs of two. By reading, sources that lag could also have ended a finished period early, against G16.

| when to ask again | |
| --- | --- |
| Only when the source says that the log ends | It is cheaper. But a request can also end by its time limit, with a source's word as `retrieved`. |
| **Whenever a reader of an open period is resumed** | Chosen. Such a request takes a barrier, as the first one always did. That cost was not measured. |

A period can also end between that barrier and the one of a current read. So Python asks for the end again when its pages stop short of it.
A page that is filled from entries read ahead asks nobody, and has the earlier `retrieved`.

## What held

Two clusters of four paid through a handover, two clocks 31 years ahead, a kill of all validators with clocks set three days on, and all clocks stepping back an hour.
One was upgraded from 190bdfcc and thinned its log. The other had three mirrors with archives, of which one started late and was asked first.

For 23 adjoining periods and both whole spans, the two verifiers, `read` with and without a topic, and the gateway's HTTP gave the same payments and times. The export had those times too, also in a table that 190bdfcc had made.
A change of n was tried only in the simulator, gRPC only by the existing test, and Python's `Client` not at all.

If most clocks are far ahead at once, nothing brings the log's time back, not even a charter. That follows from X16, and the manual says so.

## Where the verifiers differed

Of 707 altered statements, none passed with other payments, times or payers. Some true ones in an odd form passed only one verifier.

- They treated a lone carriage return and a line with a form feed differently. Python now does as Rust does.
- Python still takes an escape in the name `statement`, and passes over an attestation whose node id is above 65,535. Rust refuses both files.

## Two earlier failures

**Time seeds 41, 43, 45 and 47 failed without payers.** The simulator's model expected unsigned payments to count after the cut-over, where the product rightly lists none. The model now knows that, and those seeds pass without payers too.

**The test of a cut-off home fails with ticks,** but only where it expects home to be asked first after a read by topic. The payee got every payment.
Its two clusters with the same keys then have different logs, which no real cluster has. Why exactly home loses its rank was not found. One guess was that it lacked a checkpoint of its ticks, but giving it 4 s for that changed nothing.
