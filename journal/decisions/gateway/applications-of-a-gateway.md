# A credential for each application

## The problem

A gateway had one token. Prometheus needed it for `/metrics`, and so held the secret that pays. No application could be revoked alone, and a new token or certificate took a restart.

## The choices

| question | chosen | rejected, and why |
| --- | --- | --- |
| Who checks credentials? | The listener's access list, as at a validator. It already closes the streams of a client that loses a right. The checks of an entry moved there from the validator. | A list of the gateway's own would repeat revocation and the shares. |
| What does the file hold? | Hashes, under a validator's names for them | With the tokens in it, whoever may edit or review it could pay. |
| Does one right imply another? | No. Asking about a key belongs to `pay`, since a retry tells the same. | A validator shows its metrics to every client. A gateway's show a firm's turnover. |
| What does an empty list mean? | It is refused. | At a validator it opens the port. Here a reload in the middle of a write would open it, or shut everybody out. |
| Does each application have its own keys? | No, the account has one set. | A prefix that the gateway adds would turn a retry into a second payment once an application is renamed. |
| Where does the OpenAPI description come from? | It is a file, and a test provokes each of its statuses, fields and states at real gateways. | Annotations on the handlers would list the statuses just as unchecked. |

The cost is that the listener shares connections equally. With ten credentials, each has 716, which bounds the payments that one can have open over HTTP/1.

## What was checked

Of 26 ways in which people save such a file, 20 gave the same rights, and none was misread. Six were refused: an empty file, a missing key, a number in quotes, and three that are no TOML.
The test of the description takes over 15 s, since that is how long a payment waits for its 504.
