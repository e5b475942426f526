# A true statement stopped verifying when its mirrors were replaced

## How it showed
The whole promise check broke G17, and an independent test of statements traced it. Mirrors attested a statement before the first charter. It failed with the founding file, and with the present one once those mirrors were gone.

## Cause
In epoch 0 the mirrors are a setting of each copy of the cluster file, and nothing proved who they had been.

## Fix
Validators sign their list of mirrors together with the log's minute, and the statement carries f + 1 such signatures. They count only for a period that had ended by that minute, so a mirror that was removed proves nothing about later ones.

| option | why it lost |
| --- | --- |
| Rest on checkpoints. | With `agree` set, validators download nothing, and sign none. |
| Rest on the payers' signatures alone. | A lying payer could invent or hide its own payments. |
| Carry every batch whole. | The statement would be the whole log of its period, with everybody's payments. |
| Refuse statements until the first charter. | Most clusters never need a charter. |
| Ask validators for the signatures. | A payee may have access only to one mirror. |

So the signature rides on the bulletin that each validator posts every 2 s, and any node passes it on in its overview. That takes no new request, and by arithmetic 67 bytes for each peer and bulletin:
34 kbps among 128 validators, until the first charter. Verifiers of 0.3.0 refuse the new line. Statements of 0.3.0 verify as before, with the file of their day.

At first the client held the signatures against the list in its own file. A test of this fix showed that a payee who had yet to add a new mirror then got no statement. The list now comes with the overview.

## Test
`a_statement_from_before_the_first_charter_verifies_with_a_file_that_lacks_its_mirrors`, and three published vectors that Rust and Python both judge.
