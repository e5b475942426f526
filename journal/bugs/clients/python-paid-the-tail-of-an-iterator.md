# Python paid only the tail of an iterator

## How it showed
A tester found it, on real processes. `Gateway.pay` was given a generator of `DO NOT `, `pay `, `bob `, `10` and `00`, and the gateway was restarted meanwhile. The call returned `Paid`, and the log had `1000`.

## Cause
The type hint asks for bytes, but urllib streams whatever is iterable. Each attempt was given the same object, and sent what the last had left.

## Fix
`pay` copies its data into bytes first, and raises `TypeError` for a file, an iterator or a text. A validator's client checks its receipt against the data, so it could not be misled.

## Test
`test_data_that_a_retry_could_not_send_again_is_refused_before_anything_is_sent`.

## Cost
An application that passed a file must read it first.
