# A gateway that filled its folder again could stay starting for ever

**Found by** the simulator: `tidelog-sim replay 902100259 --time` ended with "a gateway always has something to poll".

## How it showed

A spare had discarded its history, and had no open call and no timer left. A real gateway would have said 503 until its restart.

## The cause

An empty folder reads nothing until a poll has been answered, and a gateway did not poll while it knew of an unread batch. If the first polls failed and the proof of its own takeover came before the next, each waited for the other.

## The fix

It polls until its first survey has ended, whatever else it knows.

## The test

`a_spare_fills_its_folder_again_although_its_takeover_counts_before_any_poll_is_answered`.

## A second stall

That fix changed the random schedules of `forked_copies_pay_each_key_once_and_give_only_true_answers`, whose seed 39 then never finished. So it was with 3 of 3,000 seeds.
Walking back through a long gap, a reader asks for the proof of the earliest batch on a page until that is its lowest proof. If a late poll or a carrier had meanwhile proven a still earlier batch, it asked for the same proof for ever.
It now goes on from the lower one. Seed 39 is the test.
