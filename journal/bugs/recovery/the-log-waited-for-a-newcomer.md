# Saving stopped if a validator died while a newcomer joined

**Found by** an independent check of the promises, run by a model. The known issues had a milder form of it.

**How it showed.** One of four validators was killed just before a charter gave another seat to a newcomer. Three ran and reached each other, but nothing was saved for the 75 s that it was watched.

**Cause.** A disk that has never had a witness needed the word of all peers, or else a horizon from n − f others. With f dead it got neither. With a horizon it abstained, which stopped the log if f others fell silent then.

**Fix.** The word of a quorum is enough if f + 1 of its members vote already, and such a disk never abstains. [The decision](../../decisions/recovery/a-first-witness.md#a-quorum-in-which-f--1-vote) has the options and the argument.

**Cost.** Beside a dead validator the log waits about 4 s for the newcomer. A false `--first` counts as one more liar sooner than it did. Over f of them can fork the log while one honest validator is silent.

**Tests.** `a_first_start_votes_on_the_word_of_all_peers_or_of_a_quorum_in_which_f_plus_one_vote` tries all 125 mixes of dead, doubting, starting, voting and exposing peers.
`a_newcomer_votes_and_the_log_goes_on_though_another_validator_is_dead` runs real processes.
