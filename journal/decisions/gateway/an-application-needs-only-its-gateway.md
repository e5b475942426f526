# An application needs only its gateway

**The problem.** A payee's application could read at its gateway, but needed the `tidelog` command or the Python package, and access to validators, for a receipt, a statement or a verdict. It also had to poll in a loop, and could not begin at the present.

| question | chosen | not chosen, and why |
| --- | --- | --- |
| Where does the judge live? | In a crate of its own, `verdict`, moved out of the command. A trait has the three things that differ: how to connect, whose attestations count, and how an error is worded. | In `client`: that would give the light library JSON output and `anyhow`. A second judge in the gateway would drift from the first. |
| Does a verdict use the gateway's view keys? | Yes, as `--view-keys` does. | Without them, a payee's own gateway would call a payment paid that its reads list as broken. |
| Does a proof that stays sealed pass? | Only with `sealed=true`, as in the command. | Anybody can take a disclosure out, and an application may go by the status alone. |
| Where is `from=latest`? | At a barrier that answers this request. That costs a save and an empty slot. | A node's prefix is free, but a liar could name one too high, and the payee would miss payments for good. |
| How does a long poll wait? | It first reads as any request does, and then follows with the same cursor. | Following from the start would skip the check at a second source, by which a poller leaves a node that is cut off. |
| How is `payer=` served? | By a filter on the read. | Walking the account's chain would download only that payer's batches, which a firm needs at 128 validators. It is not built. |
| How are turns shared? | Each application has four, and there is no common queue. | The queue of the payments' receipts: a slow validator would then hold up other applications' payments. |

Nothing here is on the path of a payment, and none of it has been timed.
