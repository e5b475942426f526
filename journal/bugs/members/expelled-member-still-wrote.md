# An expelled member still wrote to the log

## How it showed
The guarantees admitted it, and an independent test of the promises showed it. A member shut its peer port, lost its seat, gave its validator new bytes and opened the port again. The others put them in the log.

## Cause
Members take what a leaver hands on, since an honest one that was cut off looks just the same.

## Fix
Only the operators know which it is, so the charter says it: `draft --expel NAME`. Members take nothing from an expelled node, and `show` says of every leaver whether it may hand on.

| question | choice | why |
| --- | --- | --- |
| Where is it said? | In `extension`, under protocol 4. | A member on 0.3.0 would go on taking pieces, so it must not be able to run that epoch. |
| Who raises the protocol? | `draft` does, and `show` says so. | An expulsion is an emergency, and should be one charter. |
| Is the list carried on? | No. A node goes by all charters so far. | No later draft can then undo an expulsion by mistake. |
| Is it the default? | No. | What an honest validator has accepted must be saved. |

## Test
`an_expelled_key_writes_nothing_more_whatever_later_charters_say` and `a_charter_says_whether_a_leaver_is_expelled_and_can_expel_it_later`.
