# A saved payment was reported as denied

## How it showed

A tester, on real processes, replaced a token by the documented reload, 15 times under six paying loops. `submit` said "denies access", and Python raised `Refused`,
for payments that were saved. Made anew with the new token, 49 of 277 counted twice.

## Cause

A reload closes the connections. The client sent its submission again, was denied, and reported only that last answer. But a refusal speaks for one attempt alone.

## Fix

Once an attempt may have arrived, a call that is turned away ends at once with the error for an unknown outcome, which quotes the denial.

- In Rust that is `Error::Timeout`, or `Error::Unpaid` for a payment. So the commands give their advice for an unknown outcome, with the random key.
  `pay` treats so every failure after a copy that was not valid, since another copy may count. `submit --lines` no longer says "nothing was sent" after some lines.
- In Python it is `TimeoutError`, from `submit`, `pay`, `stream` and `Gateway.pay`. Only a gateway's 410 and 422 stay, which speak for the key.
- A gateway only logs such an error, and keeps its payments pending as before.

## Tests

`what_is_under_way_when_access_is_withdrawn_has_an_unknown_outcome`, and Python's `test_doubt.py`. They failed without the fix.

## Cost

The outcome is called unknown also where the earlier attempt was refused for the moment, as with 429 or 503. A denial of the first attempt is reported as before.
