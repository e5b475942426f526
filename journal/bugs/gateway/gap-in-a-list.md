# A flipped bit let a line of a list be paid twice

## How it showed
An independent test of the gateway damaged the journal entry of a list's first line while the list was pending. The later lines were paid behind the gap. A second version of the list, without that line, then paid one of them again under the free key.

## Cause
A pending key did not know which keys came before it, so a start could not tell that one was missing.

## Fix
[It knows its predecessors](../../decisions/gateway/predecessors-in-lists.md), and a start withdraws all keys behind a lost one. A retry pays them.

## Test
`no_flipped_bit_in_the_journal_leaves_a_gap_in_a_list`
