# A line that was retried by itself was paid again

## How it showed
A tester ran `submit --lines --key K`, and then `submit --key K/1` with that line's data. Both counted, under one key and with no warning.

## Cause
The expiry of all lines is kept under K, so K/1 drew a new one, and that made it another payment.

## Fix
At its first use, a single key of the form K/NUMBER is refused if K has served lines. Otherwise it leaves a mark, which refuses the first use of K for lines. Retries are never refused.
This does not see two first uses at the same moment, nor keys that only earlier releases have used.

## Test
`a_line_is_not_paid_again_under_its_own_key_nor_the_other_way_round`, in the cluster's `payments.rs`.

## Cost
One more sync for such a key, and one more empty file for each K.
