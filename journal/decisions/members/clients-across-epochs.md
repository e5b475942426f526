# Clients across epochs

## The problem

A client had one committee for life. After a handover it would have called every honest answer false, banned each validator for a minute, and gone on believing the retired keys.
Rule H9 asks the opposite: follow the proofs, never go back, and take live answers only from the newest keys. A gateway must also miss no receipt for over 2.5 s, so nothing may wait for a timeout.

## How a client hears of an epoch

| option | for | against |
| --- | --- | --- |
| Poll for proofs | It alone works for an idle client, so daemons do this too, every 2 s. | By itself it adds its interval to the pause. |
| Fetch when a proof fails to verify | No new field. | Each of a dozen calls needs its own retry. A leaver's refusal has no acks, and an attestation names no epoch. |
| **Hold an answer whose header names a later epoch, until its sender has been asked for the proofs** | One place, below gRPC, covers every call and every refusal. A liar that claims an epoch delays only its own answers, and the usual hedging passes it. | Streams need the same for each message. |

The fetch is a task of its own. A gateway gives up on a silent validator after 0.6 s, and on a thin link it would otherwise cancel the same download for ever.

A read fails once f + 1 validators have failed. After several handovers more than f founders can be gone while one still serves, and a client that keeps to one seat asks nobody else at all.
So a connection that fails starts a search: other nodes are asked one after another until one answers, at most once in 5 s. Asking all would have cost each gateway 128 TLS handshakes in the middle of an outage.

## What happens to requests that are under way

**Reads begin anew.** The keys, the sources, the signers and every remembered ack may have changed, and a reader already resumes at any slot. Patching each of those in place was the other option, and any one that was forgotten would have let retired keys vouch for a live answer.
Two such caches turned up in any case: the acks that stand in for later proofs of the same block, and the blocks that descendants have proven. Both now go by epoch.

**Streams of submissions stay open.** Breaking one sends all that is unanswered again, mostly to another validator, and a gateway then stays away from home for 20 s. The acks of an epoch's last blocks are gathered at the same time as the handover's signatures, so a proof of the old epoch can arrive after the client has left it.
The client exchanges it at the same validator, which costs one round trip and no third party anything. A compact receipt has no such question, so its stream is opened again.

Accepting old acks up to the epoch's last block would have saved that round trip. It was rejected, because f + 1 retired keys can sign a false block below the last one just as well.

**An answer of another epoch is no lie.** It has an error of its own, and for 3 s after a handover a read that fails is tried again.

## Seats and nodes

The library names a validator by its seat, so its routing and the gateway's policy did not change, and home passes to the next holder. Three things must not pass with the seat:

- The token, which the newcomer could use at the leaver.
- The trusted certificate, or the leaver could pose as the newcomer. A `--ca` folder goes by node id, and a missing file is looked for again at each connection.
- What a client without failover has sent. Only the leaver would know a retry, so the pipeline ends with an unknown outcome, and makes no second copy.

A chosen signer is a node too. If it leaves, reads by topic fail and say so, since the newcomer is a firm that the payee never chose.

## Where the proofs are kept

| option | why not |
| --- | --- |
| Append them to the cluster file | It is often read-only, or managed by another tool. |
| One file for each cluster | Two commands that write at once could take it back, unless they lock it. |
| **One file for each proof, renamed into place** | Chosen. A damaged file still shows by its name that the epoch was reached, so the client refuses answers until it has fetched the proof again. |

## Renewing a receipt

Fetching a new receipt of the same position needs the batch, and would turn a compact receipt into one that shows other payers' transactions. So only the acks are replaced. For a compact receipt, the page of any topic for that one slot has the path to a fresh checkpoint.

## Measured

Four validators and one gateway ran on loopback, in a build with little optimisation, on 32 cores with a load average of 90 to 145. All four seats changed hands in turn, the gateway's home first. The figure is the longest wait of any payment over HTTP, with its receipt, in each of three runs.

| load | longest wait |
| --- | --- |
| 600 applications, each paying one key after another | 435, 522 and 503 ms |
| four such applications, beside a stream of 30,000 payments a second of 200 bytes | 423, 500 and 402 ms |

No payment was refused, lost or doubled. The rejected options were not built, so the gain of each choice by itself was not measured.
