# An old cluster file never caught up on a thin link

**Found by** an independent test of age and size, run by a model.

**How it showed.** With 1.2 MB of charters and a link that carries them in 2 s, `charter update`, `verify` and a gateway all failed at each try.

**Cause.** The client asked up to 64 nodes at once for the same page of proofs, and gave each 5 s.

**Fix.** It asks all for their epoch, and then downloads from one at a time. The others are tried beside it for 2 s each, so a liar that trickles costs 3 s. The caller waits for as long as proofs arrive or are being verified, and each page is stored.

**Cost.** News of a handover takes one more round trip, unless an answer has named the epoch. On a thin link the trials make a download up to 1.5 times as long.

**Test.** `a_client_that_is_several_charters_behind_does_not_download_them_from_everybody`, and the times in `many_honest_sources_cost_a_thin_link_less_than_twice_the_time_of_one`.
