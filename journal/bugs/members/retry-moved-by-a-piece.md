# A retry got another position after a leaver had handed on

## How it showed
An independent test of the core sent a transaction to a validator that was cut off, and then had another save it. The first lost its seat, and handed its copy on to the second. A retry there then got the copy's position.

## Cause
The piece had the root of the member's own batch. The retry cache and the store both go by root, so it overwrote that batch's slot.

## Fix
A piece is [no longer an own batch](piece-lost-its-mark.md), and reaches neither. A submission that still waits takes only the order proof of its own batch's slot, and not any of its lane with the same root.

## Test
`a_retry_keeps_its_position_at_a_member_that_is_handed_the_same_bytes`.
