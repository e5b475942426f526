# A full list of clients kept a leaver's client in

## How it showed
An independent test of the clients listed as many as a validator's open files allow, and two more that waited for a newcomer. After the handover the leaver's client still submitted, and the validator no longer started.

## Cause
The handover admitted more entries than fit, so the whole change of the list was refused, with only a line in the log. A start counted only the entries that were admitted then.

## Fix
A change of members cannot fail any more: if the clients are too many, each gets fewer connections. A start and a reload count every entry, so the operator hears of it while editing the file.

## Test
`entries_that_wait_for_their_member_need_room_too`.
