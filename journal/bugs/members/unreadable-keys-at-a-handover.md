# A read error at a handover stopped a validator for good

## How it showed
An independent test of the core made reads of `node.key` fail for a few seconds around a handover to new keys. The validator never voted again, and told its operator to put back a sound file.

## Cause
The error was dropped, and the epoch was entered without keys. The orderer takes up keys only as it enters.

## Fix
If the file cannot be read and the charter may call for secrets that are not in memory, the handover waits. The log has the error, and the status says that it waits.
Entering first and restarting the orderer later would have added a way in which every part can get new keys within an epoch.

## Test
`a_handover_to_new_keys_waits_until_the_key_file_can_be_read`.
