# Readers timed out while they waited for their rate, and each retry was charged again

## How it showed
An independent test found it on real processes, with no fault. A gateway had `read_bytes_per_s = 2_000_000`, and a backlog in batches of 2 MB. With 16 applications it got 19 MB in two minutes,
of 240 MB that the rate allows, and 61 requests failed. At 100,000 and with batches of 4 MB, one reader was enough: Python raised `TimeoutError`, and `tidelog read --via` gave up.

## Cause
The validator charged a page, and then slept until the rate allowed it. A reader takes that silence for a failure, hangs up and asks again. The page that was never sent stayed charged,
so each retry made every wait longer. So did the page that a gateway leaves unread at the end of each request.

Nor did the rate bound the disk. A page was read before the sleep, so a client that kept hanging up had any amount read.

## Fix
It is in the node's `port/read_rate.rs`.

- A client's answers take turns, and each is charged when it is sent.
- An answer that waits trickles out at 8,000 bytes a second, which the libraries do not take for silence. All trickles together get at most half of the rate.
- What is read and never sent is held to four times the rate, with 64 MiB of slack. Beyond that the client waits before anything is read for it.
- `GET /v1/log` ends with the page that takes it past one second of the rate.

To give the cost back and do no more would have left the silence, and the disk unbounded. To send all pages evenly at the rate would have wasted much of it:
a reader with failover cuts off a page that is still arriving after 5 s, and loses what has come. With a trickle that is 40 KB.

In the same test, the gateways with 1, 2, 6 and 16 applications now each get 235 to 239 MB of the 240, and no request fails.

Another independent test found two faults in that. Requests that were already queued for memory were read whatever the waste was by then, so it is now checked again. And debts are times, so a reload that raised
the rate left a client waiting for minutes. A new rate now begins with no debt.

## Tests
In the node's `port/rates.rs`: `a_reader_that_waits_for_its_rate_does_not_time_out`, `readers_that_hang_up_or_take_nothing_hold_up_no_other_reader_of_their_client`,
`hanging_up_again_and_again_does_not_get_more_read_than_the_rate_allows`, `nor_does_asking_many_times_at_once` and `many_answers_that_wait_are_together_held_to_the_rate`.
In `permit.rs`: `a_higher_rate_does_not_turn_earlier_waste_into_a_long_wait`.

## Cost
A client with a rate gets shorter answers over HTTP. No format or message changes, and a client without a rate is served as before.

## What is left
Some waits are still silent, and can time out. They do not lengthen the wait for a turn.

- Half of the rate feeds one trickle for each 16,000 bytes a second. With more readers waiting than that, the trickles get thinner, and some stop.
- A read waits while the client's 64 MiB for answers are full, or while its slot is fetched from peers at the rate.
- A gateway answers over HTTP only once it has a whole page. At 100,000 bytes a second and with batches of 4 MB, three applications had 7 timeouts in 200 s, and one got nothing.
- The receipt of a position waits for its turn, and is too small to trickle for long. Beside one reader of such a backlog, none of 124 came in time.

The last of these was mended later. Receipts have a queue of their own, and are still charged to the pages' account, so the two together keep to the rate.
A receipt can still time out behind an earlier receipt of a large batch: `a_receipt_that_waits_for_an_earlier_one_does_not_time_out` is expected to fail.

## Reads of the disk that nobody was charged for
What a page had read and its `limit` left out was not charged, so one client at 100,000 bytes a second had 800 MB read a second. To count that as waste would have slowed honest readers with small limits.
Now it is not read: the limit and the end of the read go down to the reader of the disk. `a_rate_bounds_the_disk_reads_of_a_limit_that_leaves_out_a_large_batch` counts the batches that such a request reads.

Nor was a batch charged in time that was read, dropped for want of memory, and read again. With batches of 3.7 MB, 250 readers that hung up had up to 1 GB read, and their client then waited 78 to 94 s.
Such a batch is now waste as soon as it is dropped (`batches_that_are_read_and_dropped_count_before_their_reader_hangs_up`). That run was not repeated.
