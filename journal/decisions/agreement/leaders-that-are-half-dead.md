# Leaders that are half dead

*This page describes commit babd862, which was never released.*

## The problem

`floods-16` missed by far: a p99 of 13 s in two runs on a busy machine, where five dead validators cost 2 s. The shares held, and the links
had room. The logs showed twelve blocks in 20 s.

The liars' true messages waited for seconds behind their own garbage. So they were neither dead nor of any use, and that broke three things.

1. Any message counted as an answer to a ping. So the liars were never silent, and each got its full time as the leader of a later view.
2. A complaint of view 1 covered the next 2W instances, whoever led them. It passed over good leaders, and so reached the last view, where a liar has most time. Each such stall made new complaints.
3. The flood's first second put a queue of 20 ms on most downlinks. Every validator took that for its own uplink's. When the queue went, the rate fell from 130 Mbps
   to 85% of what happened to be delivered, which was 13.

The second needs no flood. In the simulator, five liars that answer pings and send nothing in agreement kept the median wait of a certificate above 3 s for 25 s, at three of twelve moments.

## The choices

- Other messages excuse a missing pong for a second at most.
- A later view's leader is skipped if its round trip is over ⅔ T, or if such a view of its own has just ended. A complaint of a later view reaches only as far as its leader does.
- A queue that goes by itself leaves a little used link at the rate that it has then.

That does not end such chains. One of the simulator's three bad moments now has a single stall, and another had until the simulator's links were changed. Two are kept as known failures: view 0 is still passed over for 2W instances, even if its leader has just ended a stall.

## Early tips

One late proposal used to pause early tips in all lanes for 5 s, whatever had made it late, and withdrawals for up to 640 s. On links that swing they were mostly off.

But slow votes are no reason to pause. If the certificates have come, the leader can show them, and is no worse off than if it had waited for them. Only a missing certificate
costs anything, and the leader knows whose it is. So that lane sits out, for 40 times the delay. Lanes alone are not enough, since 42 liars could each force a withdrawal in turn. So all
lanes pause when the delays together exceed the same fortieth of the time. Liars now get a withdrawal a minute, where they got one in 640 s in the end, and a pause outlasts them by 80 s at most. The gain on swinging links was not measured apart from other changes.

## Wrong guesses

- *Complain of view 0 for only W instances, and extend that unless a block names its own proposer.* A leader that has just done well would then not be passed over. It cut the stalls
  in the simulator further. But a liar that hides decisions kept the lead for good: it has locked more cuts than a lagging validator knows of. And it can lock the next one before a complaint that comes with the block is upheld.
- *Let a flooded peer take its own queue out of what it reports.* On paper: if all uplinks are full, everybody sees a queue on all paths in, and nobody would lower an uplink.
- *Forward a late certificate after T / 3, and give the leader T from then.* On paper: it would cut a slow leader's 2T by a third, but would have every validator send a leader more just when its link is in trouble.

The results have the figures.
