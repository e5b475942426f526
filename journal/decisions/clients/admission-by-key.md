# A gateway is admitted by its key in the charter

**The problem.** A gateway uses every validator, mirror and shard. Each knew it only by its certificate's hash, which had to be copied into 131 files at 128 validators, and again at each renewal. The charter already lists a key of every payer and payee.

**The options.** None was measured, since they differ in what they allow and not in speed.

| option | why not |
| --- | --- |
| A signed token in a header | A node that sees it can use it elsewhere, unless it names the node. A client behind `--via URL` only guesses which node that is. |
| A header with a signature on the TLS exporter | gRPC's channel reconnects beneath its requests, so a request does not know its connection. |
| The charter's key as the key of a TLS certificate | A view key is of X25519, and cannot sign. It would also take the place of `--identity`, and every port would have to ask browsers for a certificate. |
| The charter's key signs a TLS key once | An outage of the HSM would not touch connections. But whoever copies that key from memory is admitted until a charter changes the key in the HSM. |
| **A proof between the handshake and HTTP/2,** agreed on by ALPN | This was chosen (rule Y7). Clients and ports that do not know the name go on with `h2`. |

A payer signs a hash of the exporter, [or several at once](../../reviews/testing-keys-and-the-hsm.md), which costs no round trip. A payee answers an X25519 challenge, which costs one for each connection. Only TLS 1.3 is taken, since with 1.2 a node may be able to give two connections one secret.

**What follows from it.**

- A view key only reads, because supervisors hold copies. A party never leaves the charter, so the view key of a payer that is struck off is left out by its name.
- A payee that was down during a rotation cannot learn the charter without being admitted. So it proves its newest eight keys. A port closes a connection whose view keys it has refused, so that the next one can bring a key that has arrived since.
- Each key is a client of its own, so that the thief of one key cannot take the spare's requests and connections. Only the rates are shared by name, or a firm would multiply them by its keys.
- A charter can list thousands of keys. Equal shares for all of them would have left the listed clients one connection each, so a key has a share only while it is in use.
- A certificate used to show a gateway which validator is its firm's own. A key is welcome everywhere, so a gateway with `--identity` still chooses its home by that alone, and one without takes the first that answers.

**What it costs.** Taking a gateway off the list no longer shuts it out. An entry with its name and no rights does, and one called `*` turns all of this off. In a cluster from before protocol 5 it is off until an entry turns it on.
