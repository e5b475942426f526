# A folder that was copied over another paid twice

## How it showed

An independent test of the gateway copied a young folder over one that had run for two days. Once batches had filled it, a key of a minute before was forgotten, and paid again.

## The cause

The folder's clock was the highest in any file. A leftover file in `journal/` therefore aged the copied `links/` by two days.

## The fix

The history has a clock of its own. The label stores it together with the date and the name of each segment, and a segment that the label does not name is read from the log again. An id in each file would have done too, but would have changed their format.

## The test

`any_parts_of_a_young_folder_can_be_copied_over_an_old_one`.
