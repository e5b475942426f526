# What a payment costs a gateway

## The problem

The gateway that signs batches had never been driven to its peak. The targets on four cores are 250,000 payments a second over gRPC, and 25,000 over HTTP with receipts.
That allows 16 µs and 160 µs for a payment, of which any one thread may take 4 µs and 40 µs.

## How it was measured

`cargo bench -p tidelog --bench gateway -- --seconds 5`, with `--open 500` for gRPC and `--http --open 2000`. The programs were release builds, with four validators on loopback and one ext4 disk.
The machine was a virtual AMD EPYC of 32 cores, **at a load of 180 to 225 from other work**. So the gateway got only a part of its four cores, and its rates say little:
25,000 to 67,000 a second over gRPC and 3,400 to 6,500 over HTTP, with no order among the builds. The figures below are processor time. That leaves out the waits for syncs,
and a crowded machine inflates it. The peak itself was [measured later](../decisions/gateway/costs-of-each-interface.md).

## What `perf` showed

Over gRPC, the one thread that writes the chain had 74% of the time. Of the whole, its tables of keys took about 25%, coding its batches 16%, and its calls to the kernel 15%.

Over HTTP, the port's two threads and the loading of batches had 85%, spread thinly. The kernel took 22%, escaping JSON strings 6%, hex 6% and base64 3%.

Two guesses were wrong. A receipt does not code its batch again, since the last 16 are kept, and working out its pages is under 1%. And at 250 bytes, coding is not the chain thread's largest cost.

## Each change

Each row adds to the one above. The builds ran in turn, three times, with payments of 250 bytes, and the two interfaces side by side on clusters of their own. Cells are µs for a payment. Where a row has two changes, each is aimed at one interface.

| | gRPC, all | its chain thread | HTTP, all | its busiest thread |
| --- | --- | --- | --- | --- |
| before | 6.7, 7.4, 6.5 | 4.7, 5.5, 4.7 | 120, 129, 94 | 47, 50, 37 |
| gRPC: an own batch's keys are answered with no look-up. HTTP: a thread for each core | 6.7, 8.0, 5.4 | 4.6, 5.8, 3.7 | 123, 116, 125 | 26, 25, 27 |
| gRPC: aHash in place of SipHash. HTTP: the receipt is cut without asking the chain thread again | 6.0, 5.4, 4.8 | 4.1, 3.7, 3.3 | 104, 96, 109 | 22, 20, 23 |
| HTTP: hex is written on the stack | 5.6, 5.6, 5.5 | 3.5, 3.8, 3.7 | 91, 96, 92 | 19, 20, 19 |

The gain of the saved look-up is within the noise. One more pair, at a load of 115, gave 5.6 and 4.6 µs on the chain thread. It stays because look-ups were 11% of the profile, and it removes one of each key's two.
More threads halve the busiest one, and save no time in all. On this crowded machine they gave a lower rate in three pairs of four.

By processor time, HTTP now has room for its target. The chain thread would be 92% busy at the target for gRPC, and it also waits for up to three syncs in a round, so that target is probably still missed.
[The other sizes](../decisions/gateway/costs-of-each-interface.md#every-interface-at-four-sizes) cost that thread 6 to 8 ns a byte. At 100 KB, coding is 27% of all time, and the kernel's clearing of new pages 14%.

## Where the time goes at 128 validators

One run of `firms-128` on 131 machines had a mean of 898 ms, of which the validators' stages explain all but 163. Their logs show a batch from each gateway every 223 ms, so a payment waits 111.5 ms
for its batch. The other 52 ms looked like a cost of every gateway. Taking each firm's own mean, less its validator's stages and that wait, shows otherwise:

| firms | unexplained, ms | their part of the 52 ms |
| --- | --- | --- |
| one of 3,600 a second, which changed its carrier four times | 1,005 | 24 |
| the other 39 | 28 | 27 |
| of those, up to 2,700 a second, with under 10% of their cores stolen | 11 to 18 | |
| 5,800 to 8,300 a second, likewise | 20 to 26 | |
| 11,600 and 16,500 a second | 53 and 48 | |

So half is one firm's backlog. The rest is about 9 ms, and 10 µs for each payment in the batch, because a batch passes each step whole: it is coded, journalled, synced and uploaded,
and after its proof it is written, indexed, synced twice and answered. Of the 9 ms, the lab's gathering of requests is 2. The three syncs had medians of 0.7 to 0.9 ms each on the machine above,
by `strace` at 4,000 a second. The gateways of the large run kept no trace, so the 10 µs are not split among the steps.

## What was not built

| option | why not |
| --- | --- |
| Answer before the link is synced | The position is final anyway, but after a power cut a saved key would be `pending` again for a moment. |
| Do not sync `batches/` | A gateway that may not read could then never give the receipt of a batch that a power cut took. |
| Write a batch to `batches/` while it is being ordered | It takes one write and one sync off the answer's path. But a batch whose segment ends meanwhile is written twice. Untried. |
| Code batches and write the folder on other threads | This is the next step, both for the peak and for large payments. [The writes have since moved](../decisions/gateway/costs-of-each-interface.md#the-gateway). |
