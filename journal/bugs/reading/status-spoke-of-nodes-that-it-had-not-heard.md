# `status` and an alert spoke of nodes that their source does not hear

**Found by** two independent tests, of the operator's tools and of a bank's whole set-up, each run by a model.

**How it showed.** `status` at a shard gave the shard's figures as those of validator 0, which was dead. At a mirror it called the other mirrors' healthy shards unreachable, and said to call their firms. With `agree = 2`, every healthy shard paged `TidelogTooFewMirrors`, and a removed one `TidelogStalled`.

**Cause.** A shard talks only to the validators and its coordinator, and a mirror to no other's shards. Each place took that silence for a fault. The command also mapped a node that it had no number for to 0.

**Fix.** A shard's status shows only its own row. A node that nobody was asked about is `unknown`. A shard exports no count of mirrors, and once it has left it is not stalled.

**Cost.** Scripts that read `status --json` meet the new state `unknown`.

**Test.** `no_status_or_metric_speaks_of_nodes_that_its_source_does_not_hear`.
