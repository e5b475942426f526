# An independent test of the small files, rehearsals, rights and drafts

An independent test, run by a model, read the six commits that end at 34134bf1. It ran the unchanged programs as separate processes, beside those of fb3491b7. Each find below showed at least twice, and passed with its trigger left out.

## What the fixes broke

| what happens | cause |
| --- | --- |
| A party that was struck off and later joins with `--add-payer` keeps the view key that nobody knows. Payments to it are saved and can never be opened, and it cannot pay. | The draft drops a `.payer` file's view key for any listed name. |
| `submit --lines --receipt /dev/fd/3`, on a file with older receipts, keeps 1 receipt of 20 and exits with 0. | The file is replaced, and the path then reopens the deleted one. |
| `submit --receipt` to a bind-mounted file fails after the transaction is saved. | The early check cannot try the rename. |
| Root's `charter approve` overwrites the target of a link in the service's folder. | The list of applicants now follows links. |
| A copy of an earlier `dev`, with real peers behind `[dial]` tunnels and its own address on loopback, runs with no witness. | The listed addresses are no longer checked before `[dial]`. |
| A node of an earlier `dev` that was off during two rotations does not start. | It does not know its neighbours' new keys, so it finds no quorum beside it. |
| A firm that left with its mirror under fb3491b7 reads again after the upgrade. | Only a validator's expulsion still shuts out a namesake. The bug's page names this cost. |
| Root without capabilities cannot create keys or a data folder on another user's writable volume. | A refused change of owner is fatal. |

## What the fixes missed

- Root's `clock confirm` follows a link in the data folder, overwrites its target, and lets all read it.
- TLS keys and token files are taken although all may read them.
- A token goes to another node's listed address if the URL leaves out the default port, or if the cluster file lacks the token's node.
- A token's entry lifts the rate limit of `"*"` for the keys of its namesake.
- Of two values of `--key-retention` the last wins, and `--strike-key A=all` drops the keys of `--payer-keys A=FILE`.
- New receipts stay open to all in a file that an earlier release has made.

## What held

- Two validators of each release passed charters that struck off a party and brought it back, and gateways of both releases paid after each.
- The new release opened fb3491b7's folders of a validator, a mirror and a gateway. fb3491b7 refused them afterwards, with a remedy.
- Of 48 `view-key new` at once, with half sent a kill, none that succeeded lost its secret, and no draft stayed behind.
- The scripts for the retry cache, the leaver's damaged note and tunnels in `[[address]]` tables pass.
- A token goes neither to another node's URL as it is listed, nor to a node that has left.
- Root's `fsck` leaves no file that stops the service. Python reads the cluster file of a rehearsal.
- Contradictory flags of `dev`, `submit`, `found payer` and `charter enrol` were refused in eight of nine tries. `submit --key` took `--node` and `--no-failover`.

## The changed tests

By reading, each is as strict as before. The seven tests of syncs moved with the same assertions. The test of a member's entry no longer shows that an own entry can grant more than `"*"`, but the new table of 250 combinations does.

## Not tried

The units were only read. By reading, the environment file of an upgraded validator is unprotected while it is missing. No power cut, network file system, or run under load with faults was tried, and c7995528 was not run.

## What became of the finds

The author of the fixes added this part.

| find | outcome |
| --- | --- |
| The struck-off party, and the two contradictory drafts | A `.payer` file now gives such a party its view key, and the others are refused. |
| Receipts | They are written in place again, and synced. An existing file loses the rights of others. |
| Links | The applicants and the clock's note replace a link, and do not follow it. |
| Rehearsals | The listed addresses count again, as a reason against one. A neighbour's key file counts by the seat that it names. |
| Root without capabilities | It keeps what it makes. |
| Limits | The lower of the two entries' holds. |
| A URL without its port | Hosts and ports are compared, and not texts. A token for a node that the file lacks still goes where its URL says, since that is how the file is updated. |
| The firm that left with its mirror | Not mended. The charters of that firm and of [the payee that was wrongly shut out](../bugs/members/a-payee-was-shut-out-with-its-namesake.md) are the same, so one of the two must change. The changelog has the step. |
| Tokens and TLS keys that all may read | Open, and in the known issues. A refusal would stop every installation that has such a file, as Kubernetes makes them by default, so it needs a release's notice. |
