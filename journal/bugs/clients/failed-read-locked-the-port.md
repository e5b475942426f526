# One failed read locked an open port until the next restart

## How it showed
A new test fails each read of a start and of a handover in turn, on real validators and a mirror. A library that is preloaded lists their reads, and fails each at its first three turns, for 100 ms. One node then refused every client, and told its operator to delete a file that did not exist.

## Cause
A failed look for `port-is-locked` counted as finding it. A port with a list likewise took the mark for written.

## Fix
Only an answer decides. Without one the start ends and names the error, as it does if it cannot read its configuration. The service unit starts it again.

The same test found that a failed look at the data folder was reported as "File exists". That now names the true error.

## Test
`all_nodes_come_up_whichever_read_of_their_start_fails_for_a_moment`. It allows an exit only before the node serves, and only with the error named. It does not cover a newcomer's first start, or a gateway.
