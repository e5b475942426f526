# One empty or copied disk halted a founding, and nobody said which

**Found by** an independent test of the witness, on real processes.

**How it showed.** Off loopback, one of four founders had an empty or a copied data folder. The others waited for its word, and it waited for their votes. An upgrade of all validators at once did the same.
Each waiting validator listed three possible causes, named no peer, and advised `--moved`.

**Why the wait must stay.** Take validators A to D, and two histories:

1. The cluster has never run. A has an empty disk.
2. A, C and D have saved a transaction while B was off. C and D were then rebuilt from their founding folders beside empty witnesses, and A lost its disk.

All disks and witnesses are the same in both, and so are all messages. If B, C and D go on in the first, they fork the log in the second. Waiting lets the operators find A's true disk, which exposes C and D.
If A is a copy, it may be a backup from before that transaction, and the same holds. Only an operator knows which history is true.

We looked for a weaker rule. A timeout only delays the fork. The word of n − f peers is what B, C and D give each other. A's key cannot tell either, since it is the same in both histories.

**Fix.** A waiting validator names the peer that it needs, and that peer says what is wrong with its own disk. So one operator can end the wait: by putting the founding folder in place, or with `--moved` for a copy.
Only if that disk is truly lost do n − f others need `--moved`.

**Tests.** `a_founding_with_one_empty_disk_names_that_validator_and_goes_on_after_either_remedy` and `a_founding_with_one_copied_disk_needs_the_word_of_that_operator_alone`.
`founding_folders_that_are_put_back_beside_empty_witnesses_do_not_vote` is the second history.
