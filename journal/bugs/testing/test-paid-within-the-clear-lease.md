# A test of sealing paid within the lease

`a_cluster_that_pays_in_the_clear_seals_from_the_charter_that_lists_parties` once found its payment in the clear on a disk.

It paid as soon as the charter's command had returned. In that run the gateway heard of the new epoch 180 ms after the validators had entered it. We infer that it first sent the payment in the clear, in a batch that did not count, and then sealed it.
Its lease allows that for 5 s after the handover, as [the manual says](../../../docs/upgrading.md). The test's other gateway cannot have done so, since it has no lease at its start, and its driver takes up the client's charters before each request.

The test now waits until the gateway has the epoch. An independent review agreed, and found a gap: no test shows that a lease ends after 5 s. The gateway of `a_gateway_that_has_missed_the_first_list_of_parties_takes_no_payment_in_the_clear` never holds one.

The test had been right, and the wait hid [a bug](../gateway/payment-sent-for-a-former-list.md). It is taken out again.
