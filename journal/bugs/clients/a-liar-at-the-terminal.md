# A liar wrote to the terminal, and decided what `status` exits with

## How it showed
A validator's reason wiped the line of `read`, `status` and `submit`, and printed "saved at 17.0" in its place. With two of four
validators dead, a liar reported them well, and `status` exited with 0.
An independent review found it.

## Cause
Only the table of `status` cleaned text. Its exit code counted rows, and one validator fills in the rows of all that do not answer.

## Fix
The library cleans every reason, status and overview as it arrives (`client/src/text.rs`), and Python its exceptions.
`verify` cleans its parser's complaint too, which quoted the unknown fields of a false receipt as they were.
`status` succeeds only if f + 1 validators say first-hand that they have a quorum, or else a barrier is ordered (`cli/src/status/quorum.rs`).

## Test
`cli/tests/cluster/liars.rs`.

## Cost
Where fewer than f + 1 ports answer, as with `--via`, each `status` takes a slot of the log, and waits up to 10 s for it.
With `--node` it now asks f other validators too.
