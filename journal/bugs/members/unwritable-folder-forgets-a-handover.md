# A client that could make no file forgot a handover

## How it showed

An independent check of the promises found this with [a full disk](unstored-proof-revives-retired-keys.md), and that fix left folders that take no file at all. A client answered in the new epoch with a warning, and after a restart believed the retired keys.
Reading the code showed a second way: a service without `HOME` kept its proofs in memory, and said nothing.

## Cause

Storing a proof was no condition for using it.

## Fix

A client with a store takes answers only in an epoch that its next start would know of, from a file in the store or from its cluster file. It drops the former keys either way, so in between it takes none, and its error names the folder.
Each later question for proofs stores them again. Without `HOME`, the commands use the home folder of the user's account.

| option | why not |
| --- | --- |
| Refuse to start unless a file can be made. | The folder can fail later, so this is not enough. It also stops `verify` and `status` on every read-only machine, in clusters that never change. |
| Stay in the old epoch until the proof is stored. | The client would go on trusting keys that it knows to be retired. |

`Client::update` still succeeds, since `charter update` needs it to mend the cluster file. A client that was refused so and is restarted is like one that never heard of the handover: it relies on the former keys until an honest node answers.

## Cost

A command with a read-only home fails after a handover until its cluster file is updated. A disk that hangs holds a client in the old epoch for 3 s, where it was 0.25 s, and then stops its answers.

## Test

`a_client_takes_no_answer_in_an_epoch_that_its_next_start_would_forget` in `client/tests/answers/stored_proofs.rs`. It replaces an expected failure which asked a client to remember an epoch with no file, and which only the first option could have passed.
