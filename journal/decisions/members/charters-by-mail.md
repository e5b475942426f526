# Charters by mail

## Problem

A charter needs the approvals of n − f firms. They share no server, their client ports are closed to each other, and their copies of the cluster file may be several epochs old.
The drafter and whoever carries the files may lie. The rules of succession keep the log safe, but they do not keep a person from approving what they did not mean to.

## The files

| option | |
| --- | --- |
| The charter as readable TOML | It invites edits, and a reader would trust comments that the drafter wrote. The coin's key is one line of 11 KB at 128 validators, which mail programs wrap. |
| The `pem` crate | It takes the text before a blank line for headers, and refuses the `>` of a quoted mail. |
| **Base64 between markers, with a hash** | Chosen. Only `show` says what a charter means, from the bytes that get signed. The hash tells damage from forgery. |

Eleven re-saved forms of a charter were tried, among them byte order marks and CRLF. Ten gave the same result, and the empty one was refused.
At 128 validators the first charter has 51 KB, and a `.member` or `.approval` file about 0.5 KB at most. `draft`, `show` and `approve` each took 0.4 s, in one run of a development build on a busy machine.

**A charter's file carries all earlier handovers.** The other way was to fetch them, but a newcomer has no access to any port yet, and `show` should work offline. The file so grows by one proof with each epoch.

## What the commands refuse beyond the rules

Every command makes the same checks, since checks in `draft` alone would bind only an honest drafter: two nodes with one name or address, a host that is not ASCII, a payer whose name differs from another's only in case,
a retired key, and a former mirror's id. `approve` also refuses new keys for its own node that its key file lacks. `show` takes the charter apart field by field, so a new field cannot go unmentioned without a compiler error.

The validators' health only gives a warning. It is their own word, and a refusal would let a liar veto its expulsion by calling itself sick. For the same reason `submit` ends only on the handover's proof, and stops at a refusal only if the user named that validator.

## The coin

A share must be encrypted to a newcomer, and a charter lists no key for that.

| option | |
| --- | --- |
| An encryption key in the `.member` file, carried beside the charter | The hash that operators compare would not cover it. A repeated ceremony would need a fifth round, in which everybody enrols. |
| A field in the charter | Its fields are [fixed for good](the-bytes-of-a-charter.md), and founders have deleted those keys. |
| **The X25519 form of the signing key** | Chosen. The peer port's admission already uses that form (M6). Whoever steals a signing key and the mails learns only that seat's share, which is in the same key file. |

The leaver's share travels in its approval, so there is no further file to forget. It needs no signature, since only the true share fits the coin's key. The cost is one more command for the newcomer, `inherit`.

The repeated ceremony's files are bound to the previous charter and the next members' keys, and not to the draft's hash, which the last step changes. So that step can be taken again.
Its dealing comes from a stored random seed. One derived from the signing key would need no file, but each new attempt could then disclose more shares of the same dealing.

## Striking off a payer's highest key

An account's highest key number may not fall, so some key must take the place of that one. A random key would do only if the drafter forgot it. The charter lists a hash of the account and the number instead, which `show` recognises.

## Wrong guesses

- The listed mirrors seemed enough to keep ids unique. But `set-mirrors --remove` left no trace, so a newcomer could get a former mirror's id, and with it that mirror's file in a `--ca` folder. The cluster file now has `former_mirrors`.
- The first charter cannot move a founder. Copies of the cluster file may differ in their addresses, so nobody can tell a move from the drafter's own way to that node. `draft` refuses it.
