# The formats of protocol 5

## The problem

Five designs each wanted to change what is hashed: a time in milliseconds, deadlines, parked batches, sealed payments, and a floor below which data goes. A change to a hashed format costs the consortium a cut-over, and costs every verifier a release.
So all of them had to fit one change, and it had to be made before the features, since each feature's code and tests rest on it.

Three things could not move. Archives are never rewritten, so an old value must keep its bytes. The release c7995528 computes and stores the first block of the next epoch, so that block must keep the old form.
And that release's `verify` had accepted a receipt of a stand-in for protocol 5, so it would have called an expired payment paid unless every new proof hashes differently.

## The choices

| what | chosen | instead of | why |
| --- | --- | --- | --- |
| An owner's timestamp, a tick, a consent | New variants of the header's `part` | A `timestamp` field on every header, and ticks in the nonce, as the design had it | A variant needs no flag bit, and an old parser refuses it. Meanings in nonces were a named fault of the last release. |
| A payer's timestamp, height and parties | One `context`, in format 2 | Three optional fields | They come all together or not at all, and the type says so. |
| Batches of format 1 under protocol 5 | They never count | The design let them stay valid | One without a timestamp could be dated before its gateway's clock, and one without `parties` could count under a retired view key. A gateway takes over at the cut-over anyway. |
| The height of an account's newest batch | Not in the table's row | In the row, as the design had it | The table is in every handover proof, in cluster files and in both verifiers. Only validators need the height, to park. It can go under `tips_root`, which no verifier opens, together with the list of parked batches and the lanes' consents. |
| The floor | In `timing` now, always 0 | Adding it with retention | Verifiers hash it, so it had to be there first. It costs one byte a block. |
| A slot's time | One enum, `SlotTime`, with two fields in JSON | A second `Option` beside `minute` | The compiler then found each place that asks what a transaction means without the time. |
| The extension | A list of parts with a name and a version, of which unknown ones are refused | Fixed fields for parties, shards and `keep_days` now | A charter with a `keep_days` that nobody obeys would be half a feature. A later part changes no byte of these. |
| The founders' retention of keys | In the cluster's id | A setting like the quotas | A copy of the file with a lower value would make a gateway forget keys early, and pay twice. |
| Sealed envelopes | The kinds and their clear prefix now, and no cipher | Reserving the kinds | The topic index is part of consensus, and lists them. All behind the topics concerns only those who open them. |

The store's rows have 129 bytes, and the widest leaf with a minute filled them. A time of six fixed bytes fits only because the tag shrank from three bytes to two: its flags are now bits 12 and 13, above the kinds of the 512 accounts.
`SlotKind::from_number` therefore refuses higher accounts, which no cluster could list anyway.

## How we know that nothing old has changed

The files of vectors that existed are unchanged, byte for byte, and the code still makes them. `docs/vectors/timestamps.json` is new. Its verdicts are stated by hand, and Rust and Python both check them.
It has the two traps of the design: the later kinds of envelope in an old slot are plain bytes and are not listed, and keys of protocol 3 cannot vouch for a slot of protocol 5.
The second was not in the design. Without it, retired keys could have signed a leaf with the time 0, which is "not after the epoch's last block", and so have given the bytes of an old slot a meaning that they never had.

## What is left for later

`FullBlock::child` and `PayerSigner::sign` can still make the old forms, in about 15 lines, and `Clocks` still has the median. Only tests of stored data use that. A fixture of bytes would let them go, but could not be varied.
