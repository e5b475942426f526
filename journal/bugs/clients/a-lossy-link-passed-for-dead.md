# Sound connections on a lossy link were given up again and again

**Found by** an independent test of [the fix for dead connections](../../decisions/clients/dead-connections.md), run by a model. No release has that fix.

**How it showed.** On 400 kbit/s with 12% loss, a payment of 900 KB was unpaid after 138 s, where it had taken about 40 s. A read of that size took up to 200 s.

**Cause.** A few retransmissions in a row silence a connection for over a second, while the small probe gets through. The patience doubled only after a death within 5 s, and any answer was taken to show that all of an upload had left.

**Fix.** A death within a minute doubles the patience. What was written is counted down at the slowest rate, whatever is heard.

**What is left.** Reads took 40 to 64 s. With the first change alone, one upload of two was still unpaid after 138 s. With both, two took 89 and 105 s on a busy machine, and a third run failed in its set-up. That is slower than before, and the cause is not traced.

**Cost.** A second dead connection within minutes takes twice as long to notice. One that has just carried a large upload takes up to 25 s, during which its payments go to other carriers.

**Test.** `connections_that_a_lossy_link_silences_every_half_minute_are_given_ever_longer` and `an_answer_in_the_middle_of_an_upload_does_not_show_that_all_of_it_has_left`.
