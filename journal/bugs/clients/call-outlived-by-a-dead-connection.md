# A payment waited out its timeout on a dead connection

## How it showed
An independent test with outside services crashed a gateway's machine, so that no connection was closed. The gateway paid again after 0.3 s, but Python's `pay` and `submit --key` waited for 90 s and failed.

## Cause
One attempt had all the time, and nothing probed a silent connection.

## Fix
Both use TCP keepalives after 5 s. Python also ends an attempt about a key after 20 s and the time of its upload, which helps behind a proxy too. The command sends no HTTP/2 pings, since on a thin link those wait behind its own upload, and would end a sound connection.

## Test
`test_a_payment_is_sent_again_when_its_connection_falls_silent`. The keepalives have no test in the project, since dropping packets takes root. The test that found the bug now sees both clients succeed after 5 s.
