# Python took view keys that everybody may read

## How it showed
`ViewKeys.load` took a file of the mode 0644, which the manual says that programs refuse.
An independent test of the clients, run by a model, found it.

## Cause
Only the Rust library checked the mode.

## Fix
It refuses the same modes, with `ValueError`.

## What it cost
Such a file needs `chmod 600`.

## Test
`test_view_keys_that_everybody_may_read_are_refused`.
