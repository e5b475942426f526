# What the cluster id covers, and how a copy that differs is noticed

## The problem

Every signature covered the `epoch`, but the cluster id did not. An independent review of 0.1 started a
validator with a wrong epoch. It showed the right fingerprint, connected, opened its data folder, and stored
a header that nobody could verify. Its lane stayed dead after the file was put right.

## The choice

Each field of the cluster file is now of one of three kinds.

| field | if a copy differs |
| --- | --- |
| `epoch`, `window`, `led_views`, the keys, `coin_key` | It is another cluster. All are in the id, which the hello and the data folder check. |
| the quota | It is reported. The hello carries it, both sides warn, and the odd one out says so in its status. |
| addresses | It is harmless: whoever answers must prove its key. `possession` is verified, so it cannot differ. |

**The file also states its own fingerprint**, which was only a comment before. The id alone would protect a
folder that already belongs to the cluster. But a validator on a new, empty disk would bind it to the wrong
id, and a client would merely see every receipt fail. Now both refuse the file, and say why.

**The quota is not in the id.** That would be the loudest choice, but a consortium could then never raise its
capacity without a new founding. Refusing connections between different quotas would force all to change at
the same moment. Making message limits independent of the quota would bring back the flat limit that
[mesh](../network/mesh.md) gave up. So a difference is tolerated and reported. A status shows it only when more than f
peers differ, so that liars cannot raise the alarm everywhere.
