# Signing a payment again, and cancelling a key

## The problem

A gateway numbers its pending keys, and a signed batch is a range of those numbers. That keeps the journal small, and assumes that every key of a counted batch is settled. Two features break that assumption.

- A payment with a deadline [means nothing in an unchecked block](../time/deadlines-in-unchecked-blocks.md), so its key stays pending *below* the unanswered batches. Reading the writer showed two faults. Under steady traffic some batch is always
  unanswered, so the key would never be signed again. With no traffic it would be signed again after every save, for as long as its deadline lasts.
- `DELETE` must change what one key in the middle of a range stands for, durably, while a validator may hold the batch.

## One move for both

The gateway could already put a key behind all others, for a payment whose upload keeps breaking. The journal stores that like a new key. Both features now use that move, so the journal has no new record.

| for a cancellation | why not |
| --- | --- |
| A set of cancelled numbers beside the pending keys | It needs a new record in the journal, and each signing would have to name its cancellations. |
| Wait for the payment's batch, and never take over | A payment is signed within milliseconds. In an outage the gateway would resend it itself, and the cancellation would always lose. |
| Drop an unsigned payment, and write nothing | A retry, or another gateway, could pay it after the application was told "cancelled". |
| **Replace the payment by a cancellation at the back** | Chosen. A batch that loses a key is *recalled*, which reuses what happens to batches of a former charter: they are not resent, and a takeover decides. |

It has two costs. A takeover delays the payments behind it by one save. And a start cannot rebuild a recalled batch, so if that batch has counted, the gateway downloads it like another's.

**Lists.** The rest of a list moves behind its cancelled entry. Otherwise later entries would count while another gateway could still pay that key with another version of the list, and one line would be paid twice.
The first version left the cancellation in the list. A conflict at an earlier entry then withdrew it, after the application had been told that it was on the disk. So it now waits for nothing, and its successors inherit its predecessors.

## When to sign again

| option | copies of one payment in 60 s of unchecked blocks | its delay after a single unchecked block |
| --- | --- | --- |
| At once, always | 240 | one save |
| One payment as a probe, and the others once a block is checked | not built | two saves |
| **At once the first time, and then after a pause that doubles from 0.25 s to 8 s** | 13 | one save |

The counts are from `while_no_block_is_checked_a_payment_is_signed_rarely_and_holds_up_no_other`, where a save takes 0.2 s. A checked block of the account ends the pause, and so does a payment's own deadline, since it then expires in any block.

The probe would send least. But one resting key at the front holds the queue and the journal's files open for all traffic behind it, so all must move now and then anyway.
The price of the choice: if leaders fail for long and many payments have distant deadlines, all of them are sent again every 8 s. They count against the limit on pending bytes, and new payments queue behind that upload.

## What a retry is compared with

A record's hash covers the envelope with its deadline. Hashing without it would answer a retry with another deadline from the index alone, but gRPC could then not say that another deadline has held.
Such a retry takes the path of one with fewer topics instead, which reads the batch once, and it sets `differs`.

The record of an expired key is a third variant beside "cancelled" and "paid". Postcard writes the first two as it wrote the former `Option`, so stored folders open unchanged. Without it, gRPC's `reason` would have cost a receipt for each late payment.
