# A newcomer's token went to the node that had its number before

## How it showed

An independent test of the clients found it. After seat 3 had changed hands, `read --via 3 --token-file` with the founding file showed the newcomer's token to the leaver, whose firm could then use it. `--node` and both libraries did the same.

## Cause

A number names a seat, and the client looked it up in its own file. Its first request carried the token, so it could hear of the handover only afterwards.

## The first attempt

A token whose node is named by a number is held back until a quorum of the validators has confirmed the holder. They are asked without the token. One confirms if it knows no later epoch, or names the same holder in the new header `tidelog-holder`.
Locked ports send both headers with their refusal. If the number turns out to have passed on, nobody gets the token, since it may be the leaver's.
A name, a URL, or trust in only one port's certificate already singles out a node, and needs no check. So Python's `node` now takes a name too, and Rust has `Credentials::token_node`.

| option | why not |
| --- | --- |
| Refuse every number beside a token. | Each such program would stop at its upgrade, though no seat had changed hands. |
| Take the number for a node's id. | The newcomer's first try with its seat would still leak. |
| Fetch the proofs first. | Locked ports refuse them to a client without its token. |
| Go by `tidelog-epoch` alone. | Any charter would lock out the tokens of all seats. |
| Ask f + 1, or go ahead if nobody answers. | A lying leaver and one validator that has missed the handover would be enough. |
| Have the port prove that it knows the token's hash. | That is a cryptographic protocol of our own, and a leaver could claim to run 0.3.0. |

## Its cost

Such a client contacts each validator once at its start, also with `--via`, and cannot start unless it reaches a quorum. Locked ports of 0.3.0 confirm nothing to a file that lacks a charter. In both cases the error says to give the name.

With a file that has the handover, a number still means the new holder. A leaver's token may go there, and opens only a node that has left.

## Why it was undone

An independent test of the clients found that this cost fell on documented set-ups that had never had a charter. A client that trusts only its own firm's authority, or has a TLS context only for its own ports, can never hear from a quorum.
A gateway of 0.3.0 with `--via 0` and a token stopped paying at its upgrade, and often did not say why. With two validators down, `status --via 0` failed too.
Nor was the leak closed: a newcomer may have its leaver's name, and a name skipped the check.

The leak needs a file from before the newcomer's own charter, which that firm's operator has no reason to use. So we judged the hangs to be worse, and took the attempt out.

## The fix

The product issued no tokens: the manual said to run `openssl rand`. Now `tidelog token --config node.toml` makes one that begins with the node's first signing key, and the manual names only that.
A client looks the key up in the charters that it has verified, and asks nobody. It shows the token only to that node, at the address and under the certificate that it has for that node's id.

| the key is | the client |
| --- | --- |
| home's, in any epoch | shows the token. |
| another present node's, or unknown | refuses to start, and says why. |
| a leaver's | warns, and goes on without the token, so that a gateway still starts after its home has left. |

A port hashes the whole text, so nodes and clients of 0.3.0 take such a token as any other. It costs no request.

| option | why not |
| --- | --- |
| Name the node's id. | Two rival drafts give one id to different firms, and a newcomer locks its port before its charter is passed. |
| Name the present key. | A founder's token would be refused with the founding file after each rotation. |
| Take the key from the cluster file, by name. | That is the stale lookup again, so the command reads the key file. |
| Check a URL in `--via` too. | A newcomer may have its leaver's address, and `charter update` could then reach no locked port. A URL is not looked up in the file. |
| Have a newcomer's port refuse other tokens, which would make a leaked one worthless. | Clients of newcomers under 0.3.0 would be locked out at the upgrade. |

## The second fix

That left the tokens that were made in another way. They name no node, so no client can know where they may go. We took up the last option above after all: every node but a founding validator admits only tokens that name one of its own keys.
A stale cluster file then leaks only a token that opens nothing. The earlier release's changelog has already told operators to replace such tokens, which answers the objection.

| option | why not |
| --- | --- |
| Have clients refuse every token without a key. | Founders' tokens have never leaked this way, since nobody held their seats before them, and a client of an earlier release would still show it. |
| Have founders refuse them too. | The same: it would lock clients out for no gain. |
| Spare the mirrors of the founding file. | Before the first charter, members add and remove mirrors by editing that file, so a name can pass from one to another. |
| Refuse such an entry when the configuration is loaded. | The entry has only the token's hash. So the port looks at each request's token, and its 401 names `tidelog token`. |

A client of 0.3.0 does not look at a token's key, and can still show a newcomer's token to the leaver.

## Tests

`a_seats_former_holder_is_not_shown_a_newcomers_token`, `a_newcomer_is_not_shown_its_leavers_token` and `a_new_token_opens_its_own_node_and_is_refused_for_any_other`.
`a_newcomer_and_a_mirror_refuse_a_listed_token_that_another_node_can_have_been_shown` has replaced an expected failure which asked the client to know the unknowable.
