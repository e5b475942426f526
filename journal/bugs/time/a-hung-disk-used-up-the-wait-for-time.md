# A hung disk used up the voters' wait for the time

## How it showed
An independent test of [the voters' wait](../../decisions/time/voters-keep-the-time.md) had one of four validators down, and hung another's syncs for 95 s. A payment that was sent just before the disk returned was backdated by two minutes.

## Cause
Answers about clocks left at once, like other pongs. So a quorum was answering while it could not vote, and all gave up waiting.

## Fix
Those questions and answers wait for the disk, as votes do.

## Test
`a_hung_disk_uses_up_no_patience`, in the simulator.
