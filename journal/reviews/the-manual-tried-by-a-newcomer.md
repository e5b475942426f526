# The manual, tried by a newcomer and compared with the old one

The manual of 0.4.0 was cut from the pages of 51499aa7. A model that had not seen the project first followed it without the source, and then compared it with the old pages.

## What was tried

Everything ran on one machine, in one network namespace, with a release build. Nothing ran under systemd, so each unit's command was started by hand.

- Both tutorials, and the README's commands.
- A founding of four validators and two payers on addresses off loopback, with TLS, tokens and witness folders. Then two gateways, a standby, three mirrors with `agree = 2`, and a shard.
- Payments, a payee's reads, a statement, and an export to PostgreSQL.
- Four charters: a validator's signing key, a view key, the shard, and a payer's keys after a spare key had taken over.
- Prometheus with the shipped rules. Six alerts fired: `TidelogQuorumAtRisk`, `TidelogTooFewMirrors`, `TidelogDiskWasOld`, `TidelogCertificateExpires`, `GatewayCutOff` and `GatewayKeyReused`. Three more were mended while still pending: `TidelogStalled`, `TidelogHalted` and `TidelogAlarm`. The runbooks' actions ended all but `TidelogDiskWasOld` and `GatewayKeyReused`, which only end with time. That was not awaited.

Every task could be done. These things stopped or misled the reader:

| what | the mend |
| --- | --- |
| The page said that `tidelog submit DATA --key K` does what the `curl` above it does. It needs `--gateway`, and does not check the payee's name. | The page says so. |
| The recipe for a certificate fails for an IP address, with "UnknownIssuer". | Both recipes name `IP:`. |
| The installation sets `TIDELOG_VIA`, so every read and export fails once mirrors serve them. The remedy spoke only of `--node`, and the next one asked for a token, which cannot serve three mirrors. | Both remedies, and the pages on mirrors and the export. |
| A founder that waits for the others is `starting`, with a note that suggests `--moved`. | The page says to wait. The note is unchanged. |
| The page numbered the founding's steps 1 to 4, and `--help` 1 to 5. So "the last four steps" of a new coin included enrolling. | One numbering. |
| "Check your public key at `deal`", but no command had printed it. | The page names the file that has it. |
| `status --via` seemed to show two releases, since peers do not pass the name on. | Protocols and releases have lines of their own, and unknown is called unknown. |
| When the one node that it asked did not answer, `status` called all others unreachable, and said to call their firms. | It prints no row for a node that it has not asked. |
| Through a halted validator, `status` said that there seems to be no quorum, and that validator's log blamed the others, while three of four voted. | Both now point at the validator itself. |
| Renewing a port's certificate left out Prometheus, which would then report the node as down. | The runbook names it. |
| "Cut-over" meant both the change to protocol 5 and rule X17. | X17 is now *the start of signing*, and messages say "the first signed payment". |

## Files as people save them

About 200 variants of nine files were tried: `node.toml`, `cluster.toml`, a list of applications, a token, a certificate, `view.keys`, a `.party` file, a receipt and a statement. They had other line ends, byte order marks, blanks, code fences and the like. None was misread, and none crashed a command. One refusal was seen to hide its cause: an empty token file was sent as a token, and denied. It is now named.

## What the cut had lost

The old guarantees, upgrading, operations, gateway, client-port, export, members and mirrors were read beside their successors, and so was most of storage. A script also listed, for those and the remaining pages of the manual, each old sentence whose words no new passage covers. The pages that were only moved into `docs/internals/` were not compared.

No guarantee is weaker, and the rewrite added no assumption. No upgrade step was lost. These facts were missing or out of a user's sight, and are back:

- A gateway that is resumed from a snapshot also pays an idempotency key once.
- One account's 100,000 payments a second need several validators.
- A node refuses a peer or a file of an unknown version.
- A confirmation of the clock holds only for that moment.
- A statement that lists a broken payment needs `--view-keys` or `--sealed`.
- The founding's fingerprint does not cover mirrors.
- `fsck --rebuild` cannot run on a full disk.
- Since 0.3.0, a long outage of its archive stops any validator's votes for batches.

## The tests that follow the pages

The rewrite's changes to them are as strict as before. They quote other pages, ignore indentation, and use a stand-in for `apt`. No assertion on the product has changed, and two tests of added seats now also run `witness --first`. A validator's installation without the package is still run. That of a gateway or a mirror is not, and the pages no longer have its commands. No test runs steps 3 and 5 of "Installing", which were run by hand here.

## Size

Without `upgrading.md`, `performance.md` and `comparison.md`, `wc -w` counts 30,050 words, down from 30,450. That includes the tables' bars and the code, and the prose has 26,150. The target was 25,000. Arithmetic for 128 validators and rare cases moved to the reference and the internals, and what is left is mostly steps and promises.
