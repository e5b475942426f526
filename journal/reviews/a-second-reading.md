# A second reading of tokens, lists, changed tests and new assumptions

**Two of the assumptions that the guarantees have gained lack the proof that no rule can remove them, and a token in a badly made file can reach a leaver.** The reader was a model that had written none of the code, tests or proofs.
It ran four validators as processes on one machine. The verdicts on tests and proofs come from reading alone.

## On real processes

| attack | result |
| --- | --- |
| 640 commands with eight tokens, through a recording proxy before each port: with a stale and a current cluster file, by seat, name and mirror, after a newcomer had taken the leaver's seat and name and a founder had got new keys. Gateways with tokens ran through both handovers. | Each token that names a key reached only its own node. The newcomer and the mirror gave 401 to listed tokens that were bare, named another node, or misspelt their key. |
| The same with bare tokens. | They go to whichever node the command names, and a founder admits any token that it lists. The manual says both. |
| **The newcomer's token in a file with quotes around it, or with `Bearer ` or `TOKEN=` before it,** and `read --via 3` with the stale cluster file. | **The leaver was shown the whole token.** `key_in_token` looks only at the start, so the client takes it for a bare one. Such a file opens no port, but the token in it does. A byte order mark, UTF-16 and white space were handled rightly. |
| 108 runs of `submit` without a key, with each of the three flags of a gateway, whose variable was unset, equal or different. | All were refused, and the log did not grow. |
| 3,040 lists of 12 entries through `SubmitInOrder`, half of them raced by another version, with `DELETE` at two gateways, amid kills, pauses and stalls. | 14,238 entries were paid, and 1,329 cancelled entries had paid ones behind them. No key counted twice, no list mixed two versions or lost its order, each gap had an earlier cancellation, and every answer agreed with the log. |
| `submit --lines` with a cancelled line, again, and with that line taken out. | It exits with 1, and pays each other line once. |

My first two runs with tokens proved nothing about stale files, because the client had stored the handover's proof. The control showed that: no bare token reached the leaver. Each command then got an empty folder for its state.

## Tests that were changed after a failure

| change | was the test wrong? | is it as strict? |
| --- | --- | --- |
| `until_caught_up` before `counted` | Yes. The refusal of a validator that is over 8 s behind is documented. | **Not quite.** It retries after *any* error for 120 s, also after an answer that does not verify. It should retry only a refusal. |
| `handovers.conclude` spares validators with wrong clocks | Yes, since T4 lets them refuse. | Yes, for G5. It also spares those that would not refuse. |
| `long-outage` confirms with the validator's own clock | Yes. | Yes. |
| `long-outage` first gets a receipt at each validator | Only if "the log has none" in T4 means the validator's own head, as the manual now says. | Yes, but **for a narrower promise,** and that case no longer meets a founder without a block. |
| `--gone` before `--moved` | Its set-up is now refused. | Yes. |
| A stale batch in `after_the_cut_over`; a high beat and minutes in `folder_of_ec3b636a`; beats in `advance` | Yes. The fakes lacked what a real log has. | Yes. Minutes that disagree have a test of their own. |
| The lag of checkpoints in `validators_that_never_catch_up_…` | Yes. It judged one moment. | Yes, with the added look at the last 50 moments. |

The export's 40 kills on each side, the refusal of `adopt`, the answers to real pings, and the judges of time and marks are as strict as before, or stricter.
`wrong-clocks` is weaker on purpose: it no longer demands a payment, a restart or a handover while most clocks are late. The guarantees list that as a replaced promise.
I did not compare `cut-over`, `clock-steps`, `stolen-key`, the cases with power cuts, the lab's `all_committed`, the fuzzers or `parent_acks`.

## The witness's proof

- **Retiring a namesake last holds.** By then every other witness has the stamp and leads to W, and W gets the stamp before it loses its links. So that write does the work of steps 4c and 4d.
- **That a copy takes no witness for gone holds.** Every read of a lineage drops the list, and keeps the mark that nothing vouches.
- **A copy at the same path is rightly an assumption, but the argument covers only a copy of the device.** A copy of the files has other inodes, which X19 uses for the data folder. A rule could so make the new machine wait for a word that the original is deleted.
  It could not check that word, so the assumption would become a smaller one.

## The assumptions since c7995528

| assumption | does the journal prove that no rule removes it? |
| --- | --- |
| No witness is put back, and no word to a witness is false. | [Yes](../decisions/recovery/one-witness-at-a-time.md#why-no-rule-can-do-more), with the reservation above. |
| The three words of an export's operator are true. | [Yes](../decisions/clients/sealing-the-export.md#what-no-rule-can-remove). |
| No payer lies with `agree` signers while no honest one is heard; the same for statements. | [Yes](../decisions/reading/a-payer-that-lies-with-mirrors.md#why-no-rule-removes-the-rest), for these formats. |
| At most f honest clocks are wrong. | [Yes](attacking-the-clock-rules.md#why-no-rule-bears-more-than-f-wrong-clocks). I checked the two histories, and they hold. So the deleted test of a start with a fast clock demanded more than G16 can promise. |
| Validators' uptime does not run fast, for the retention of keys. | **No.** Lemma 41 shows that it suffices. If every clock, the gateway's too, runs twice as fast, no input differs, but no page argues the case in which the gateway's clock is right. |
| For a key from before protocol 5, the gateway's clock or the log's minutes were right. | **No. [The journal](attacking-keys-and-deadlines.md#a-clock-that-runs-fast-was-no-true-assumption) names a rule that removes it:** ageing by beats alone, at the price of a day's outage for a full folder. So it is a trade-off that can pay a key twice, and no limit. |
| Progress needs validators that believe their clocks, and operators after a long outage. | [Some rule must wait or risk a wrong time](../decisions/time/what-no-clock-rule-can-do.md). The 30 minutes are a choice. This costs time, and no answer. |

## What was done about it

The double payment of a key from before the cut-over is no longer an assumption, and is listed in KNOWN-ISSUES.md. The rule that removes it would stop every long-running gateway for a day, while the cut-over must pause saving for under 10 s.
A third way is untried: such a folder could wait for its operator to say that the clock never leapt. That only trades two clocks for one person's memory.

A token now names its key wherever the prefix stands, and `until_caught_up` retries only a refusal. That uptime does not run fast still lacks a proof that no rule can do without it.

The case `cut-over` of the promises later broke N32 with seed 652401666, because two exporters of c7995528 had ended by themselves. They had met the handover before the case switched them, and had exited with "upgrade it", as that release must.
The case had passed before only because its switch came first. The harness now excuses that one refusal, which no exporter of protocol 5 can give. Every row is still checked.
