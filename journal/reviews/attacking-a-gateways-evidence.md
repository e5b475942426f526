# Attacking a gateway's evidence and its audit log

A gateway had gained long polls, receipts, statements, verdicts and an audit log, and a leader had begun to defer the checking of certificates.
This independent test found no loss, wrong answer or leak. It was one short run of release programs: four validators of `tidelog dev --payers 3` without mirrors, four more gateways, and eight payers, all on two cores.

| tried | result |
| --- | --- |
| The new HTTP routes and parameters, and the four gRPC calls that read, with a wrong token, or with only the right to pay or to monitor | Each was refused. |
| A third party's gateway asked for a neighbour's receipt, statement, entries and verdicts | It showed the data and the key of its own payment alone. |
| 149 true, changed, cut or extended proofs, given to `/v1/verify` and to `tidelog verify --json` | They agreed on all but two receipts in a row, which only the command takes. None of 45 changed receipts or 20 truncated files passed. |
| Statements whose period was widened over a payment, or whose list of a slot's payments was emptied | All 16 got 422. |
| Eight long polls, plain, with small limits, by topic and by payer, while the validator that four of them used was killed | Each had exactly its part of the log's 837 payments, in order. |
| Four renamings of the audit log, each followed by SIGKILL, and then a full disk with a fifth renaming | Every payment in the log had its `received`, and all 804 that were answered had their `saved`. No line was torn. The full disk gave 503, and paying resumed by itself. |
| A search of the audit log for data and for tokens, also wrong ones and one in a URL | It had none. |

## Changed statements that pass

Eleven changed statements passed both verifiers, and each verdict was true. A statement's bytes are therefore no identifier of it.

- A bound of the period was moved by a millisecond, over no payment. The verdict names the new period.
- Disclosures were left out, and the verifier's own view keys opened those payments. A third party got 422 without them.
- The last page was repeated. No payment was listed twice.
- `size` or `first` was changed in the proof of an empty topic index, where nothing reads them.

## Deferred certificates

The change of [agreement-under-load](../decisions/agreement/agreement-under-load.md) was only read, and no liar was run against it.

A voter still vouches only by its own vote or by a certificate that it has verified, and a leader shows only verified ones. So a false claim gives an owner what an early tip gave it: one withdrawal.
The leader then ignores that owner, and verifies all claims while that or the ban on early tips lasts. Later views and asynchronous ones always verify all.

One margin has shrunk. A leader now withdraws up to T after its proposal, and complaints come once a certificate has waited for 1½ T. If it had waited for over T / 2 before the proposal, the complaint can come first, which pauses early tips and does not ban them.
That could cost views, and not safety. Whether an owner can repeat it at 128 validators is untested.

## Not tried

Power loss, a hung disk, gRPC streams of payments under the audit log, mirrors, charters, and statements of over 1 MiB.
