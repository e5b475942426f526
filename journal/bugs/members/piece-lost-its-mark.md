# A leaver's piece lost its mark at a restart, and was logged twice

## How it showed
An independent test of the nodes restarted a member whose lane had an unordered payment, and a leaver's piece behind it. The piece was logged with a random nonce, as the member's own. The leaver then handed it on again.

## Cause
The member stored the piece like a batch that it had accepted, and sealed it again after the restart. The nonce was only in memory.

## Fix
Keeping the nonce would have kept the mark, but not prevented the second copy: by then the leaver may have turned to another member. The leaver holds the piece until f + 1 confirm it, so the member need not.
It now stores nothing of a piece, and never seals or disperses one a second time. It records only that a restart must open a new generation, so that it signs no other header for that height.

## Test
`a_leavers_piece_is_never_offered_again_after_a_restart_and_its_height_is_not_reused`.
