# Testing the fixes to statements, offline reads and the export's late check

An independent test, run by a model, read these fixes and tried to break them on real processes. The liars were proxies with the keys of one payer and of one or two mirrors. Each find showed twice, and not with its trigger left out.

## What broke

| find | cause |
| --- | --- |
| One mirror and a payer forged a statement that `verify --accept-retired-keys` and Python accepted, though `agree` was 2 and no key had been retired. 0.4.0 refused it. | An early list of mirrors counted whatever its age, and with its own `agree`. The founders had begun with 1. |
| `statement --offline` made that statement with no flag, from a lying offline mirror. | The maker never asked its checker whether an early list had been needed. |
| An exporter convicted two mirrors about a committed row, and stored no verdict. The next one wrote on while the honest mirror was away, and the false row stayed for good. | The honest mirror was heard first, so the read failed as unattested and not as misled. |
| After the position had been moved back by hand, or by 0.4.0's `adopt`, the export called honest rows refuted, or never ended. | The stored tail did not say where its digest ends. |
| A second archive made a sound offline read fail for retired keys. | The proof with the most attestations won, whatever its epoch. |
| A true offline statement did not verify with a founding file that lists no mirrors, after a first charter had raised `agree`. | Its signers counted as retired, though none was. |

Runs without `--follow` also stayed behind a false row while the honest mirror answered 0.3 s later than the liars. G14 allows that, since none of them heard it.

## What held

- Of 832 offline reads of harmed copies, with and without shards, none ended well without a payment that the copy showed. All 48 copies of an idle log could be read.
- With honest mirrors, three exporters filled one table amid kills, charters and adoptions. It ended with all 867 rows and no false verdict.
- The receipts and statements that 0.4.0 made and verified still verified.
- Reading found no power that the first charter's mirrors gain by counting in epoch 0.

## The changed tests

They are as strict as before or stricter, and the 56 earlier vectors are unchanged. The offline tests now copy only buckets that end evenly, so none of them reads a period from an uneven copy. No vector has an early list with a lower `agree`.

## Not tried

Proofs from a running cluster of the release before 0.4.0, the gateway's `/v1/verify`, and a first charter that sets `agree` to 0 just after a period.

## What became of the finds about statements and offline reads

| find | outcome |
| --- | --- |
| The two false statements | [Fixed.](../bugs/reading/early-list-forged-a-statement.md) An early list is refused again, whatever the flags, and vectors now have one with a lower `agree`. |
| The second archive | [Fixed.](../bugs/reading/second-archive-failed-an-offline-read.md) The proof of the newest epoch wins. |
| A first charter that raises `agree` | Open, with an expected failure, and G17 names the exception. `verify` now says that it cannot judge that statement, and no longer calls it false or its signers retired. |

The export's two finds are mended too: [a position that was moved](../bugs/clients/a-moved-position-was-called-refuted.md), and [signers that it had convicted](../bugs/clients/export-forgot-that-it-had-convicted-its-signers.md).
