# A payee on a thin link never got a page from shards

**Found by** an independent test at the limits, run by a model.

**How it showed.** With a backlog of 17 MB on 2 Mbps, a payee got nothing in 120 s, while its gateway downloaded 30 MB.

**Cause.** A coordinator cuts a page at 16 MB of batches, since it cannot know how much of them the topic fills. The client gave out nothing until all of that was joined, and each retry began again.

**Fix.** The coordinator ends a part at 1 MiB of batches, and states each part's size. The client joins as many parts at a time as it expects to hold 256 KB, by what the topic has lately filled, and begins with one. Giving out the joined prefix of a whole page would not have been enough: 32 shards each send 512 KB at once, so the first slot would take a minute.

**Cost.** A read whose first page covers over 256 KB of batches takes one more round trip. A part adds its two paths for each MiB of batches. A coordinator of 0.4.0 states no sizes, so its pages stay whole. A single batch is still never split, and a retry at a gateway begins it anew, which KNOWN-ISSUES.md lists.

**Test.** `the_first_slots_of_a_large_page_are_given_out_before_the_shards_have_sent_the_rest`.
