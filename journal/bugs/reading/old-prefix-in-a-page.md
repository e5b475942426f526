# A read ended where the log had ended at an earlier request

## How it showed
A tester found it, on real processes and with no fault. An application took one page from a gateway and stopped. Ten payments were saved, and 12 s later Python's `Gateway.read` went on from that page and ended without any of them.
A current read was not affected.

## Cause
The gateway answered from the entries that it had read ahead, with the `retrieved` of that time. Python ends a read at the least `retrieved` that it is told.

## Fix
If that figure is over a second old, the gateway first asks a validator for it again. To drop those entries instead would make a slow application look back for each page.

At first the page failed if that question did. Another tester found that a validator which is starting or halted refuses it, so that a read stuck at slots which it would serve. Now the entries are dropped then, and read again.

## Test
`a_page_that_was_read_ahead_long_ago_names_the_present_prefix`, and `such_a_page_comes_also_while_there_is_no_quorum`, in the commands' `gateway/current.rs`.

## Cost
Such a page waits for one round trip. While no validator that the gateway uses has caught up, it is read again, with its look back.
