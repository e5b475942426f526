# A late put undid the list of former witnesses

**Found by** reading, after [the same fault of the note](a-late-put-undid-the-witness.md). It was repeated against a mock of a bucket, and not on real processes.

**How it showed.** A put of the empty list timed out, and the server kept it. A later start listed another former witness, and then the old put landed. After the loss of its disk, the validator would never have retired that witness, which could then vouch for a backup.

**Cause.** `former-witness-…` was written with a plain put.

**Fix.** It is replaced under a condition, like the note. That alone leaves two gaps, if the same folder becomes a former witness twice:

- The list then has the same bytes as before, and so the same tag at most servers. Each write therefore has a new number.
- The validator may find the list that it wants, and write nothing, while the put that empties it is still on its way. So it writes a list that is not empty once after each reading.

A late put can still fill a list that was found empty. That only has a retired witness retired again.

**Cost.** One more write at a start, while a former witness is not retired.

**A wrong first version** put the number before the sites, since no release had that list. An independent test found that a list of the build before was then read as empty. The number now comes last, and may be absent.

**Tests.** `a_list_of_former_witnesses_that_lands_late_undoes_no_later_one` and `a_list_without_a_count_of_its_writes_is_read`.
