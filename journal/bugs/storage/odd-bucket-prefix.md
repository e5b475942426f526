# The move to a bucket failed with some prefixes

## How it showed
A tester found it, on real processes. After `aws s3 sync` to a prefix with `~`, `#` or a letter that is not ASCII, `fsck` found no object there. So the runbook stopped before it deleted anything.

## Cause
The bucket's library percent-encodes those characters in keys, and `aws` does not.

## Fix
The runbook says which characters to use. The code is unchanged, since another encoding would hide the archives that exist under such prefixes.

## Test
None is new. The runbook's test uses a plain prefix.
