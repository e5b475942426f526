# A payer whose key had the number 65,535 could never be struck off

## How it showed
An independent test of the operator's tools numbered a spare 65,535 in a `.payer` file, and signed that. Once it was admitted, `--strike-key` and `--payer-keys` were refused, and the key went on paying.

## Cause
A key that takes the place of the highest needs a higher number, and the payer chose its own numbers.

## Fix
A `.payer` file must number its keys 0, 1, 2 and so on, and every command refuses a draft in which an account's numbers leap. The rules of succession were not tightened, since stored proofs must still verify.

They were loosened for clusters that have such a key: from protocol 4 on, the void key may take the last number over. No term can repeat by that, since nobody can sign with it.
`draft` raises the protocol by itself then. The account can get no new keys, so its firm needs a new account.

A test of this fix found another way to block a strike: void keys are public, so a payer listed a future one as its spare. A strike now skips every number whose void key a charter has listed.

## Test
`a_void_key_that_a_payer_has_listed_as_its_spare_blocks_no_strike` and `a_key_with_the_last_number_is_refused_and_one_that_is_in_force_can_be_struck_off`.
