# A validator on a full disk paged nobody

## How it showed
The check of the promises filled a validator's disk under Prometheus. In 180 s its state was `halted` at 688 looks, `starting` at 339 and `voting` at 45, so `TidelogHalted` never fired.

## Cause
The disk took the small writes of a reopening, and failed the next chunk. The validator called itself well in between, about once a second, and each such scrape reset the alert's 30 s.

## Fix
A failure within 5 s of a resumption is a relapse, and the state then stays `halted` until the disk has worked for 5 s. A gateway's gauge can dip in the same way,
for far shorter moments, so its alert goes on firing for two minutes.

## Test
`a_validator_that_can_start_again_but_not_store_chunks_stays_halted` counted 25 halts in 20 s without the fix. `node/src/halts.rs` has the rule, and `gateway-alerts.test.yml` the dip.

## Cost
After a relapse a validator is not ready, and takes no submissions, for 5 s longer. It votes meanwhile.
