# Liars and their victims made an idle link look full

## How it showed

Five liars of 16 flooded five honest validators, and reported a queue on every path. An independent review saw the other six take their uplinks of 200 Mbps for 1 to 8.

## Cause

A queue that more than f paths lack is not one's own (B2), but the liars and their victims leave only f. Half of all paths were enough for heavy loss, too.

## Fix

Taking the f-th shortest delay would let the liars hide any queue by themselves. But the victims are honest, and know that their own links are full, so a stamp now says that.
A queue or heavy loss counts as before if more than f peers report it whose own links are not full. Otherwise it takes more than 2f paths.

## Test

`liars_that_flood_f_others_do_not_make_an_idle_uplink_look_full` and those after it, in `net/tests/pacing/liars.rs`. Without the fix, the model's uplink of 200 Mbps is taken for 0.6.
The victims' links are now really flooded there. Before, the test had them lie too, which made 2f liars.

## Cost

A stamp uses one more bit of its flags, so the wire has version 4, and all validators must be upgraded together.

**Still open:** liars that flood f honest peers can now *hide* a queue, since the stamps of the two cases are the same. In the model a full uplink then kept
about 200 ms of its 250, and was fully used (`liars_that_flood_f_others_do_not_hide_a_queue`). That is the lesser harm, as the old fault nearly stopped reading.
An independent review tried to have a used-up link yield to a doubtful queue for 0.4 s in every 2. That left 27 to 70 ms, but 200 again once the link had fallen, so it was not kept.

Also open: a victim's word waits behind the flood on its uplink. With floods that were on and off for 2 s each, a downlink of 200 Mbps that carried 6 was taken for 4. Saying "full" for 0.5 s longer did not help.
With 3 s, liars hid a queue beside f honest peers on thin links, with no flood at all.
