# A pause, a handover, a fallback or the end of a page ended the late check

## How it showed
A follower kept an invented payment with no error, although the honest mirror was under 10 blocks late and G14 allows 64. Liars could cause that themselves, by withholding attestations until the read fell back. Followers over HTTP had no late check at all, since each page closes its requests.
An independent test of reads beside lying mirrors, run by a model, found it.

## Cause
The claims under review lived in `Vetting`, which goes with the requests. The next one asked the signers only about later blocks. A `Misled` that was already raised could also be taken for the effect of a handover, and forgotten.

## Fix
A `Vetting` that is dropped leaves its claims to the client (`reviews.rs`), where one task asks the silent signers about them in every epoch (`late_check.rs`). A refutation is a record of the client, and no longer the outcome of a request. No read succeeds while a contest is open, which the end of a period had allowed. See [the decision](../../decisions/reading/late-check-of-a-client.md).

## What it cost
Up to ten small requests a second from a client to each signer that it has not heard in time, and one a second while that signer is down. Up to 2 MB of claims.

## Test
`client/tests/answers/late_check.rs`, and `whoever_was_given_a_refuted_page_is_told_its_slot_until_it_has_read_that_again` for HTTP and gRPC.
