# Lying mirrors hid unsigned payments

## How it showed

The manual admitted it. An independent test of the clients put two of three mirrors behind proxies that had their keys, with `agree` at 2.
A current read by topic then left out a payment from before the cut-over that had a valid receipt. It did the same to a payment whose payer had signed a false topics root, and so did a statement.

## The cause

A reader holds what mirrors say against the topics root that the payer has signed. A slot before the cut-over has no such root, and a lying payer's is false. Only the mirrors' word was left.

## The fix

Once an attested page shows a slot before the cut-over, the reader drops it, and downloads whole slots until it is past the cut-over. Those verify against their headers, whoever serves them.
A payee that still reads those slots from mirrors therefore downloads all their bytes. Checkpoints would be smaller, but validators that only vote make none.

## What cannot be fixed

Take two logs in which a payer signs the same topics root, which lists nothing for Bob. In one its batch pays Bob, and in the other it does not. `agree` mirrors attest to that root in both, and the others are slow.
Bob's reader sees no difference except in hashes of bytes that it does not have. A validator that only votes has one chunk, and sees none either.
So some honest party must download every batch before Bob goes on. That is what a cluster without `agree` does, and `agree` is the members' choice to let mirrors do it instead.
A succinct proof that a topics root fits its batch would avoid that, but it would have to prove megabytes of SHA-256 for each batch.

We also weighed fetching a block's batches whenever one signer dissents. Liars need only be quicker than the honest signer to pass that check. One lying mirror could then stop a payee that cannot fetch from validators, which it cannot today.
So a dissent still only raises an alert.

## The tests

`all_mirrors_together_cannot_hide_an_unsigned_payment`. `a_lying_payer_and_all_mirrors_together_cannot_hide_a_payment` shows the rest, and is expected to fail.
