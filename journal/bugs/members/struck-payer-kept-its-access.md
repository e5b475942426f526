# An expelled firm kept its access if it had been a payer

## How it showed
An independent test of the operator's tools gave a firm's seat away and struck off all its payer's keys. Its token still read and submitted at another firm's port, also after a restart.

## Cause
The port took a payer for gone if it had no key. No such payer exists, since striking off the last key leaves a void one, for which nobody can sign.

## Fix
The void key moved from the ceremony to `core`, and the port asks `Payer::can_pay`. An entry that merely has the name of a struck payer is shut out too, like one with the name of a leaver.
`charter show` warns if an expelled validator remains a payer.

## Test
`whoever_is_revoked_is_out_at_validators_and_mirrors_and_after_restarts`.
