# A gateway took a failed read for a damaged record

## How it showed

A tester found it on real processes. While the gateway was out of descriptors, a sound key got 500, which means "call the operator". Two seconds later it got 200.
By reading, the tester also saw that the check for an old or copied outbox passed over a payment whose record it had failed to read, and never came back to it.

## Cause

Both places treated every error of a read alike, whether the bytes were wrong or had not been read at all.

## Fix

One function reads a key's record for both. Only bytes that are wrong or missing are damage. An error of the disk gives 503 for that key, and the check inspects the slot again.

## Test

`a_read_that_fails_for_a_while_is_not_called_damage` and `a_seal_is_not_passed_while_a_read_of_its_record_fails`.

## Cost

A sector that can never be read gives 503 for its keys, and no longer 500. If the check needs such a record, it does not get past it, and after a restart the gateway sends nothing new until the record can be read.
