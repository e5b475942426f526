# Four runbooks left a step out

Testers followed them word for word, on real processes. Nothing was lost.

| runbook | how it showed, and why | fix | test |
| --- | --- | --- | --- |
| a lost outbox | Step 2 named no command. A gateway's pages hide its own topic, so whoever looked there would take another for it, and could pay again what was paid. | It names `tidelog read`. | `after_the_loss_of_an_outbox_each_payment_in_doubt_is_made_exactly_once` runs that command. |
| more than f lost | With one survivor that only voted, the export never ended: that one vouched for nothing. | Survivors start with `vote_only = false`. | `the_export_of_a_survivor_that_is_still_downloading_does_not_pass_for_complete` does so. |
| a backup | Copied over the old folder, it left newer segments behind. A roll that reaches those [now fails](../storage/old-manifest-in-a-reopening.md), so the validator halted for a second, perhaps days later, and named damage. | It goes into an empty folder. One that is copied over still does that, and heals by itself. | `a_backup_without_its_journal_recovers_and_keeps_its_log` empties the folder. |
| a full disk | With older damage on it, step 5 waited for a clean `fsck`, and `--rebuild` had no room. | Damage that was there before the move is left to the validator. | None. The tester started four such validators, and that worked. |
