# A stalled upload was refused for good, though its key was paid

## How it showed
A tester held back the body of a retry for 16 s, with a proxy. The gateway said 400, and Python's `Gateway.pay` raised `Refused`. The first try had taken the key, and the payment was saved.

## Cause
A body that came late or broke off counted as a malformed request, which means that no key was taken and that a retry is of no use.

## Fix
Both get 503, which tells the application to retry with the same key.

## Test
`an_upload_that_stalls_or_breaks_off_is_told_to_try_again`, in the gateway's `strangers.rs`.

## Cost
A body whose chunks are malformed gets 503 too.
