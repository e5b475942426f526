# The formats of signed batches

## The problem

Any member could pay in another's name, and a second copy of a gateway paid a key again, because only a gateway's folder knew what a key had
become. The remedy is a chain of signed batches for each account, which blocks judge (X1 to X5). That adds a part to headers, blocks, order proofs
and the leaves of checkpoints. All four are stored for good: in the journal, `own/`, `chunks/`, `blocks/`, `log/`, the fixed rows of `log/index`, gateways'
outboxes, and packs in buckets that are never rewritten and whose tags cover their bytes.

## Keeping stored bytes readable

| option | |
| --- | --- |
| A new version of each file, with the old types kept as readers | It was the plan. A header is inside seven kinds of record, so each would exist twice, and every read of the archive would branch for ever. |
| Convert each folder once | Buckets hold terabytes, and a conversion that is cut off needs its own recovery. |
| **Announce the part in a bit that the old type cannot reach** | Chosen. |

Postcard writes a number alike whatever its width. So bit 16 of a header's `lane`, a `u16`, says that a part follows, and so does bit 32 of a block's `slot_count`.
A leaf's kind shares the byte of its `Option`. A value without a part has exactly its old bytes, one reader serves both, and the store did not change at all.
The price is one file of hand-written `serde`, `optional_parts.rs`, and a test that holds it to the plain tuples. A row of `log/index` has 129 bytes, and
stays so: the kind takes one more, and a valid batch's `count` never needed two of its five.

A header grew from 152 bytes in memory to 320, for plain batches too. Boxing the part would have cost `Copy`, on which some hundreds of lines rely.

## Where we left the design

**The account is in the leaf, and not in the topics root.** A compact receipt shows the topics root but cannot open it, so it would have needed two more fields.
The leaf needed a new label at the cut-over anyway. One number, the slot's kind, now says both, and the topics root stays a function of the batch's bytes.
Stale is a kind of its own, since a compact receipt shows only the header's digest, and a verifier could not otherwise tell a stale batch from a plain one.

**A block carries the chain hash before each batch that counts, and not the previous rows.** With those the marks can be checked against `slots_root` alone,
and no row is sent that the hash does not cover. It costs 32 bytes a batch, in place of about 42 for each account that moves.

**Keys belong to an account, and not to a payer.** A key file then needs to hold nothing but its secret: it is made before the cluster exists, and the cluster file
says whose it is. With keys shared among a payer's accounts, a gateway would need a second flag, and a wrong value would pay a retry twice.

**A new cluster is founded beyond the cut-over.** By the design every cluster cuts over with its first counted batch, and a default read that starts
earlier is refused. A new cluster's first slots are always earlier, so `read --from 0` would have been refused everywhere. Our first idea, to refuse only
on meeting an unsigned payment, lets one liar plant such a payment and block those reads for good. Cutting over at the first block of the new release
forks the log, since validators stop at different blocks. So the founding names a `protocol`, which is in the cluster's id, and under protocol 2 every block has a table.

**Voters refuse a signed header whose key they do not list.** Otherwise a liar could get one ordered while the list is still empty, and a validator that makes
that block only after the list has been added would judge it differently.

## Enrolling

A payer's file is signed by the first key of each of its accounts. We first thought that no signature was needed, since a gateway does not start with a key that
is not listed. But whoever carries the file could add a spare of their own, which nobody would notice until it took the account over.
