# Why verifiers do not check a payer's signature

**The problem.** An independent test of the clients noted that neither verifier checks the payer's signature in a receipt's header. It asked whether a check would keep retired keys from inventing an honest payer's payments.

**What is true.** With f + 1 keys of one epoch and no key of the payer, one can make a receipt that names that payer. `retired_keys_cannot_make_up_a_payment_that_its_payer_never_signed` does so.
`verify` refuses it, online and offline, and passes it only with `--accept-retired-keys`. With at most f keys there is no forgery, since an honest validator marks a batch only after checking that signature (rule X4). So no promise is broken.

| option | result |
| --- | --- |
| Check the signature where a receipt has a header. | The forger makes a compact receipt, which has only the header's digest. The test does just that. Statements are alike. |
| Add the header to those too. | Receipts of 0.3.0 must verify for ever, so the forger uses their form. |
| Either | True receipts would need keys that a verifier may not have, such as one that was taken off the cluster file before the first charter. |

**The choice.** The verifiers stay as they are. What guards against retired keys is the confirmation by the present members, which covers the payer, the time and the position alike.
