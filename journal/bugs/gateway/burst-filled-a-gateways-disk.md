# A burst of large payments filled a small gateway's disk

## How it showed

A tester found it on real processes, with no fault: `--disk-mb 64` on a disk of 80 MB, and bursts of 10,000 payments of 2 KB. The outbox halted after 20,000, and did not start again until the disk was grown.
So did 256 MB on 320, when two validators paused for 4 s. No key was paid twice.

## Cause

A pending payment was counted once, but its settlement writes it again before its segment of `pending/` can go. A disk that fills then stays full, since only a new payment makes the outbox forget.
And each closed segment of `pending/` was counted at its limit, which it passes by up to a whole request.

## Fix

- Before it accepts a request, the outbox makes room for the settlements of all that is pending, as far as the disk has none to spare beyond its quarter. The request itself may take an eighth of the budget more, with its settlement ([now a 16th](proofs-filled-a-gateways-disk.md)).
- If no key is old enough to forget, the request waits until something is settled, as it does for `--pending-mb`. If nothing is pending and it still does not fit, its payments are taken one by one.
- Segments are counted at their true size.

To cap what is pending at an eighth of the budget would have slowed small gateways on any disk, and left no room for the last request.

## Test

`crates/gateway/tests/outbox/bursts.rs`. It takes the place of a test that was expected to fail, and that no fix could pass: that wanted over 5 MB pending and then settled in one sync, on a disk of 10 MB.
The tester's two cases now run without a halt, and so do requests of 4 MB and of 50,000 payments.

## Cost

On a disk with just a quarter more, what is pending counts twice. So at most about half the budget can be pending, and keys that are past `--keep-hours` are forgotten sooner, by up to `--pending-mb` and one large request.
With `--keep-hours 0` and 64 MB, bursts of 40 MB left only 9 MB of keys, and retries of the forgotten ones were new payments. On a roomy disk only the true sizes change anything. No format changes.
A disk that an earlier release has filled in this way must still be grown once.
