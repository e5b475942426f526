# A validator took its own stalls for a thin link

## How it showed
`the_first_slot_is_read_after_every_validator_has_thinned_it_and_one_is_gone` failed once on an overloaded machine, and its output was lost. It passed 9 times on one shared core, and 19 times with random pauses of up to 35 s.

Then we paused one validator for 0.1 to 1 s again and again, and let it run for some 15 to 35 ms in between. All 8 runs failed: it did not download 14 MB in 120 s. In one more, `status` gave its link on loopback as 1 Mbps.

## Cause
Stamps that wait while the process stands still look delayed on every path, which is just what a queue on the own link looks like (B2). The estimate fell to what had been delivered, and downloads were paced at that.
This is the second cause of slow restores on a starved machine, beside [the timeouts](../storage/restore-gave-up-on-every-peer.md).

## Fix
Pacing sees how late its own timer is. For a second after a stall, that much delay does not count as a queue. A longer delay still does, and so does loss. To ignore all delays after a stall would blind a busy machine to a link that is really full.

Four runs with the same pauses then all ended within 31 s. One failed in another way: the test killed the validator just after a fast-forward, and `fsck` reported a loss, as it must for skipped blocks. The test now waits until each has caught up.
Which of the two the first failure was is not known.

## Test
`a_validator_does_not_take_its_own_stalls_for_a_thin_link`.

## Cost
On a machine that stalls all the time, a real queue can grow as long as the stalls before it is noticed.
