# A validator on a full disk paged nobody

## How it showed
The check of the promises filled a validator's disk under Prometheus. In 180 s its state was `halted` at 688 looks, `starting` at 339 and `voting` at 45, so `TidelogHalted` never fired.

## Cause
The disk took the small writes of a reopening, and failed the next chunk. The validator called itself well in between, about once a second, and each such scrape reset the alert's 30 s.

## Fix
A failure within 5 s of a resumption is a relapse, and the state then stays `halted` until the disk has worked for 5 s. The log says so when that is over.

An independent review found the same in a gateway, whose outbox opens on a full disk and fails only at the next write. With a payment every 7 s, all were refused, and
its gauge was 1 at two looks of 14. So it counts its halts, and `GatewayHalted` also fires for two within five minutes.
At first it took the reset of that count at a restart for a second halt, and paged needlessly. Resets are now left out.

That left disks whose writes fail seldom: over 5 s apart at a validator, or minutes apart at a gateway. No count of failures can cover every gap, so both now report their free
room, and page below 50 MB. For a quota or a failing disk, which that does not show, a second halt pages too. One passing error does not.

At first the two had to lie within a day. An independent review found, by reading, that a firm under a quota that pays every few days was then never paged. Now any earlier
halt of the same process counts, and one of an earlier process for a day.

## Test
`a_validator_that_can_start_again_but_not_store_chunks_stays_halted` counted 25 halts in 20 s without the fix. `node/src/halts.rs` has the rule,
`a_disk_that_seems_to_work_between_payments_…` the gateway's count, and `gateway-alerts.test.yml` its alert.
The stories of `…DiskFull` and `…HaltsAgain` in `deploy/monitoring` get no page without those rules, nor those with halts three days apart with the first version of them. The tests of halts and of full disks check the figures behind them.
With the fix, the check that showed the bug got its page.

## Cost
After a relapse a validator is not ready, and takes no submissions, for 5 s longer. It votes meanwhile. A disk with less than 50 MB free pages even if no write has failed, and so do two passing errors in the life of one process. `Status` has two more fields.
