# A shortened list advised to pay a line again

**Found by** an independent test of `submit`.

## How it showed

The first of two lines missed its deadline, and the second was paid. The user took the first out, and ran the list again under its key. `submit` called the remaining line cancelled, and advised a new key. That paid it twice.

## The cause

A cancellation has no content, so its key fits any line. A paid line that has moved shows as a conflict at its former place, but here that place lay beyond the list's end.

## The fix

Before that advice, `submit` looks up the key behind its last line. If an earlier run has used that, it asks for the lines as they were.
`--json` has by then called the key cancelled, which is true of the key. To put the content's hash into cancellations would tell more, but would change what is signed, and leave those of 0.3.0 out.

## The test

`a_paid_line_that_has_moved_to_a_cancelled_key_is_not_to_be_sent_again` fails without the fix.
