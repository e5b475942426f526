# Recovery: bugs

Each page says how the bug showed, its cause, the fix and the test. A later [decision](../../decisions/recovery/README.md) may have replaced the fix.
The bugs that are open today are in [KNOWN-ISSUES.md](../../../KNOWN-ISSUES.md).

- [A backup from before the first witness voted beside an empty one](backup-from-before-the-first-witness.md)
- [A backup went unnoticed after a short run on an empty disk](backup-after-an-empty-disk.md)
- [A bad sector in the journal went unread until the next start](journal-that-nobody-read.md)
- [A command to a running validator halted its next restart](a-command-outlived-its-moment.md)
- [A copied witness passed for its original unless its lineage was tied](untied-witness-passed-for-its-original.md)
- [A former witness that was not retired vouched for a backup](former-witness-was-not-retired.md)
- [A late put undid the list of former witnesses](a-late-put-undid-the-list-of-witnesses.md)
- [A late put undid the note in a bucket](a-late-put-undid-the-witness.md)
- [A leaver forgot at a restart that its disk was old](an-exposed-leaver-forgot-that-at-a-restart.md)
- [A leaver on an old disk handed on before its witness had answered](a-leaver-handed-on-before-its-witness-answered.md)
- [A lost journal or a rollback forgot a former witness](former-witness-was-forgotten.md)
- [A new name of the bucket's server left only a false command](a-new-name-of-the-server-invited-a-false-word.md)
- [A new witness hid an old disk](new-witness-hid-an-old-disk.md)
- [A newcomer recovered though all its peers were up, and liars then stalled the log](a-newcomer-recovered-needlessly.md)
- [A newcomer's backup voted at once, and the log forked](newcomers-backup.md)
- [A peer of 0.3.0 vouched for a first start though it had lost its journal](a-peer-of-0.3.0-vouched-without-a-journal.md)
- [A proxy's 404 passed for an empty witness](proxy-passed-for-an-empty-witness.md)
- [A resumed process that was restarted took its original's note for its own](a-resumed-process-was-restarted.md)
- [A retired witness in a moved bucket led to its old server](a-moved-bucket-led-to-its-old-server.md)
- [A rollback without a witness left a note that vouched for a backup](rollback-without-a-witness.md)
- [A short outage of the witness made a validator ask for its commands again](an-outage-undid-the-operators-word.md)
- [A validator whose witness took no write said that it voted](witness-that-took-no-write.md)
- [A witness could be a link into the data folder](witness-linked-into-the-data.md)
- [A witness that was left behind by a move forked the log](witness-left-behind-by-a-move.md)
- [After a quota was lowered, a new disk stayed recovering while the log was idle](recent-blocks-over-a-lowered-quota.md)
- [An old disk logged its accepted transactions a second time](an-old-disk-logged-its-batches-again.md)
- [An old disk missed the copy of its batch after the number of seats had changed](a-recoded-copy-was-missed.md)
- [An unmounted witness was believed](unmounted-witness-was-believed.md)
- [Junk behind the index kept an idle validator restoring](junk-beside-a-lost-journal.md)
- [Local tunnels made a validator drop its guards, and the log forked](tunnels-passed-for-a-rehearsal.md)
- [Members with twins of an honest key kept its peers from connecting](twin-keys.md)
- [One empty or copied disk halted a founding, and nobody said which](one-empty-disk-halted-a-founding.md)
- [One liar kept a new disk recovering while the cluster was idle](recovery-in-an-idle-cluster.md)
- [One page of a proxy stopped a validator until its restart](a-proxys-page-failed-the-trial-for-good.md)
- [Saving stopped if a validator died while a newcomer joined](the-log-waited-for-a-newcomer.md)
- [The journal stayed unmended after a failed write, a failed read, or behind a slow bucket](journal-left-unmended.md)
- [The last resort after more than f lost disks stopped at the first thinned slot](lone-survivor-runbook.md)
- [The operator's word for one disk vouched for another](the-word-for-another-disk.md)
- [The owner of a stolen key was not always told](stolen-key-unreported.md)
- [The runbook for more than f lost disks stopped at the first gap](the-disaster-runbook-stopped-at-a-gap.md)
- [The survivors of a halted log could not export it](survivors-could-not-export.md)
- [The witness trailed by a second](witness-trailed-by-a-second.md)
- [Two restored disks forked the log under default settings](restored-disks-fork-by-default.md)
- [Voting went on through an outage of the witness](voting-through-a-witness-outage.md)
- [`--moved` spoiled the folder of a newcomer that had not started](moved-spoiled-a-newcomers-folder.md)
- [`status` suggested the command that can fork the log](status-suggested-moved.md)
- [`witness --gone` with a last slash had no effect](a-last-slash-voided-the-word.md)
