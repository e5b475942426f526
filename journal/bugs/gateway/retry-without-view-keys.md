# A gateway without its view keys called a retry a conflict

**Found by** an independent test of a payer's answers, run by a model.

**How it showed.** A gateway was started on its folder without `view.keys`. A saved payment, retried with a fresh deadline, got 422. A question about its key got a receipt without the disclosure.

**Cause.** With no key of its own party, the gateway found its own payment foreign. The receipt was made all the same, and the comparison took "unreadable" for "different".

**Fix.** `Receipts::of` gives a sealed payment's receipt only with its disclosure, unless the payment is proven broken. Otherwise the answer is 503 with the remedy. The same holds while the gateway lacks the charter under which the key was paid, since a sound payment would pass for broken under an earlier list.

**Cost.** Such a gateway no longer gives receipts that `tidelog verify` would call `sealed`.

**Test.** `a_paid_key_gets_its_answer_or_503_with_an_old_charter_an_old_folder_or_no_view_key`.
