# Python took an answer that broke off in its headers for a lie

## How it showed
A tester cut a gateway's answer short with a proxy, before its length. `Gateway.pay` raised `Unproven` for a payment that was saved.

## Cause
Python's HTTP library takes the end of the connection for the end of the headers. The answer then had no body, and that is malformed.

## Fix
A 200 with neither a length nor a body counts as a broken connection, and the request is sent again.

## Test
`test_an_answer_that_breaks_off_in_its_headers_is_no_lie`, in `test_hostile_ports.py`.

## Cost
None.
