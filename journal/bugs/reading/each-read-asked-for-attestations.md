# Each waiting read held a request for attestations at every mirror

**Found by** an independent test of mirrors, run by a model.

**How it showed.** From 240 long polls on, a gateway had used up its 256 requests at each mirror. Another application got 503 for 38 to 69% of its reads.

**Cause.** Each read followed each signer by itself, although all that wait need the same next attestation.

**Fix.** A read takes attestations from the oldest open request of its client that has got as far as it has, and makes its own only if there is none. It chooses again after each page, so requests merge once their reads have caught up.

With this and the gateway's turns together, five applications with 60 polls each left another all 28 of its reads, against 6 before.

**Cost.** None is known. Each read still verifies what it takes.

**Test.** `followers_of_one_client_share_their_requests_for_attestations`.
