# A reader with another list of payers named the wrong payer

## How it showed

Change one `name` in a reader's cluster file, and `read`, `verify` and the export gave that name as proven. Validators signed only the account's number, and the list is
not in the cluster id, since an upgraded cluster gets it later. Operators who all deleted `payers/pin` could likewise rename a payer for its whole past.

## The options

| option | bytes | verdict |
| --- | --- | --- |
| The name in each mark and each leaf | up to 41 a slot | It was the first plan, and readers would need no list. But a leaf is a fixed row of `log/index` with no byte to spare, and every stored and sent form of a proof would change. |
| The name in the header's payer part | up to 41 a header | It serves page receipts and whole reads. Compact receipts and topic pages show only the header's digest. |
| The reader hashes its own name into each leaf | 0 | Every tree in the store would need the list, and the failure would look like a bad path. |
| The list's fingerprint in each block and each checkpoint | 32 each | The error could be exact, but checkpoints would get a second stored form. |
| The client compares fingerprints when it connects | 0 | That is one server's word, and nothing offline. |
| **Acks sign the fingerprint too** | 0 | Chosen. Every proof ends in acks, so one function covers all kinds, and any that come later. |

A charter that adds payers starts an epoch, and acks already name their epoch. So each ack has exactly one list.

Acks from before a cluster had payers must stay true, so a verifier tries that form second. This is safe because one of any f + 1 signers is honest, and an honest validator
without payers has no block with a signed batch. It doubles the cost of checking such an old ack, or a false one.

A library's unverified read has no acks, so its first page carries the fingerprint itself.

The price is that a verifier cannot tell another list from a forged signature, so its message names both. And a client that only submits plain bytes needs the list too.

## The pin

It is still needed: two validators with different lists would compute different blocks from one decision, whatever their acks say. But it is no longer the only memory of the list.
A block's table now has the hash of the names of its accounts, 32 bytes a block, and a validator does not start with a list that gives another. Operators who all delete
their pins can still change keys or add payers. Every client then fails until it has the new file, so that is not silent.

A gateway used to check the signature of the newest batch in each list of its chain, to notice that the account was another payer's. That check is gone, since no such list verifies.
