# An archive proves itself

The code is `crates/node/src/proving.rs`, `port/offline`, and `crates/store/src/proofs.rs`. [offline.md](../../../docs/offline.md) says how to use it.

## The problem

Acks and attestations were signed on demand and never stored. So with the validators off, three complete mirrors could prove nothing. A bucket also held only what a budget had pushed out, which by default is nothing.

## What is stored

**Every block has its own acks.** A read needs them only on the last block of a chain, but a receipt has no room for a chain, and old verifiers must accept it.
The follower has the acks of its newest 256 blocks anyway, so a mirror that keeps up asks no validator for anything.

**The log is copied ahead of its budget,** every 5 s, and thinning skips what the catalogue lists. Without that, the newest three quarters of `whole_log_mb` would be missing just when the mirror's disk is gone.

**A pack of proofs has a frame for every slot,** of about 30 bytes. The first plan numbered proofs by block, and kept a list of the unproven ones on the disk. A lost disk would then have had the whole log proven again, and a lost pack would have gone unseen.
With a frame for each slot, the catalogue says exactly what is proven, and the listing that already goes round finds every gap. No new file is needed. An offline reader also finds a slot's block with one listing.

**Too few attestations go to a section of their own.** Receipts and reads need only acks, and must not wait for a mirror that is down. Such a block still counts as unproven, so it is completed when that mirror is back.

Measured with three mirrors, a block's proof took 435 bytes beside the block among 4 validators, and 705 among 16.

## How it is read

| option | why not |
| --- | --- |
| Run the usual client port on a store that is made from the bucket. | That port rests on an orderer, an index and fresh acks. It would have to read the whole archive before it could serve. |
| Verify the catalogue's root. | Its HMAC needs the mirror's key, and a copy that was made while the mirror ran need not fit it. |
| **A small port that goes by the names of the packs.** | Chosen. It has no code that writes, and any mix of mirrors' and shards' archives is just a longer list of places. |

An offline read by topic downloads whole slots. The offline mirror must read those from the bucket anyway, and it runs beside the reader. The read then rests on no signer, and the client's vetting, which follows one epoch's signers over several connections, needed no change.
A statement's checker already takes the acks and attestations of every epoch, so the offline mirror sends finished lines, and the client passes them through that.

The design had offline readers accept the acks of any epoch. But f + 1 retired keys can forge their epoch, and `tidelog verify` refuses that by default. So offline readers do too, and take the same flag.
A chain of blocks up to the newest epoch would confirm such acks with no flag. It needs the empty blocks too, and a reader would fetch every block since, so it was left out.

## What is left

Missed blocks are proven at 20 a second at most, which is the pace at which a node may ask about old blocks. A cluster of four on one machine orders faster than that, and a new mirror of an old log takes about half as long as the log has run.
Acks on every 256th block first would make its reads possible much sooner, though not its receipts.
