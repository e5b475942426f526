# Two wrong clocks before the cut-over paid a key twice

The confirmation that this page chose is gone: [it paid a key twice](a-confirmation-paid-a-key-twice.md).

## How it showed

Batches from before protocol 5 have no beats. A folder took the age of their keys from the running
time that the earlier release had recorded, as far as the earlier log's minutes agreed
([the review that chose this](../../reviews/attacking-keys-and-deadlines.md)). Both can be wrong.

On four validators and a gateway of c7995528, all clocks began two days late and were then set right,
the gateway's monotonic one too. After the cut-over, 4 MB of payments filled the folder of 8 MB. It
forgot a key that was about a minute old, and that key counted at slots 12 and 163. With the rule
below, the same stored folders answer the retry with slot 12.

With 75,000 keys, the earlier release had forgotten that key itself, and it counted at slots 12 and 63.
Now the gateway answers the keys that it has, and says 503 of all others. Given a false confirmation,
it is ready within a second, and pays the key twice, as the guarantees say.

## Options

| a key from before the cut-over is old | verdict |
| --- | --- |
| if the folder's clock and the log's minutes agree | This was the bug. It guesses between two histories that look the same. |
| only by the beats since the cut-over | It is right, and needs nobody. But a folder that has ever been full has forgotten keys and cannot hold the chain, so a healthy firm would stop for a retention. |
| if the payer has confirmed its retention in the charter | That step leaves no signature, and is about another fact. The members would be speaking for the firm. |
| if it lies before a slot that the operator names | It believes no clock. But the keys of the last retention would be kept for a second one, so a folder would need twice the room. |
| **by those beats, or by the two clocks once the operator has confirmed them** | Chosen. |

## The rule

No head start counts without `--confirm-earlier-times`. A folder then keeps every key that it has
from before the cut-over for a retention of beats, and drops batches to make room. If it has already
forgotten some, it reads the whole chain again. Only where that does not fit, or where it fills up,
does it refuse new keys. The refusal names the confirmation if that would help, with the slot from which
the operator is to compare the log's times with the firm's own records.

The confirmation adds to the old check and does not replace it: two clocks that disagree still give
no head start. It can be given in a variable, which the earlier release passes over, so a firm that
sets it before the cut-over never pauses.

## Why no rule can do without it

**Claim.** Take a gateway whose folder lacks a key k from before the cut-over, and has no room for
all keys of its account, nor for a filter over them. It does not download the rest of the chain for
each new key. Within one retention R after the cut-over, it cannot both take new keys and be sure to
pay k once, unless somebody tells it what no clock of that time can.

**Proof.** Consider two histories. In the first, all clocks are right, k is paid, and the cut-over
comes a time D > R later, during which the folder fills and forgets k. In the second, the same
messages are exchanged in the same order within a short time, while the clocks of the gateway and of
the validators begin late, and leap so as to show what they showed in the first. The earlier release
has recorded nothing of time but those readings. So the folder, the log and all disks are equal in
both, and from the cut-over on, all clocks are right in both and show the same.

Every input of the gateway is therefore the same. If it takes a new key in the first history, it
does so in the second, where k may still be retried. A request with k differs from one with a new
key only to somebody who looks k up. The folder cannot, so the gateway would have to search the part
of the chain that it lacks, for each key or batch of keys, and that is the download for which it has
neither room nor time. ∎

The last step is about cost, and no impossibility: such a search would be right, but each payment
would wait for a download of the account's history. So the gateway waits, and the operator's word
ends the wait. It cannot check that word, since the two histories look the same.
[A review](../../reviews/judging-the-last-wrong-answers.md#the-proofs) has checked this argument.

## Tests

`two_clocks_of_an_earlier_release_make_no_key_old_unless_the_operator_confirms_them` and
`keys_that_were_forgotten_by_two_clocks_take_a_confirmation_a_larger_folder_or_a_retention` in
`crates/gateway/tests/folder/former.rs`.
