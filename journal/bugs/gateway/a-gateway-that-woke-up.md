# A gateway that woke up paid again what its replacement had paid

## How it showed
It was part of a known issue, which an independent review had found by reading. A developer then tried it on real processes, with four honest validators. A gateway was paused with SIGSTOP, and a payment
was posted to it. Its folder was copied, and the copy paid that key, as when an operator replaces a machine that hangs. When the first went on, it paid the key again, in eight runs of eight. The alarm came after that.

## Cause
Only a start made a gateway read its seals before it paid. One that woke up found the request in its socket, and stamped it before it had read what was saved meanwhile.

## Fix
The gateway reads two clocks four times a second, and again just before each stamping. A gap of over 2 s by either is a pause. One of them is the date, which also counts the time for which a machine was suspended.
After a pause, the next stamping waits until the seals are read up to a new head. Another pause meanwhile calls for another head. After 30 s it logs a warning and pays all the same, for the reason below.
Those count from the latest pause. At first they did not, so one that came late got almost no wait, as an independent review found by reading (`another_pause_renews_the_wait`).
So a gateway that cannot read, and stands still again within every 30 s, pays only when one of the two ends.
A wrong clock can only cause that wait.

## Test
`a_gateway_that_wakes_up_does_not_pay_what_its_replacement_has_paid`, which fails without the fix. The case above paid twice in none of eight runs.
`a_gateway_pays_while_its_only_validator_lags_also_after_a_pause` guards the end of the wait. No machine was really suspended: a test in `pauses.rs` only moves the date.

## Cost
The first payment after a pause, or after the date has jumped ahead, waits for a head and a download. With four idle validators it took 33 to 69 ms, and 21 to 87 before, on a busy machine. With one validator that downloads it took 12 s,
and with none it takes 30 s. No other payment waits for the log: beside the runs in the table below, it saved 37,000 to 46,000 a second. No format has changed.

## What stays open
Two copies that both run have no pause. Nor has a snapshot whose clocks go on where they stopped, until its date is set. And a gateway that woke up pays after 30 s, if it could not read the first seal that it lacks by then.
It also sends what it had stamped, or was stamping, when it stood still, which a copy of its disk may lack. That is the case of a payment that is still under way.
`a_running_copy_pays_nothing_before_it_has_read_what_the_other_has_paid` is still expected to fail.

The whole fix was built too: before it stamps a key, a gateway has read its seals up to a head that it asked for after it took that key. One look covered all keys that waited.
It stopped the second payment, also beside a copy that runs. The frozen check of the promises found nothing broken in `mixed`, `hung-home`, `dead-home`, `restart` and `folders`.
These figures are from four validators on a machine that was overloaded, so the second row shows little.

| | before | with a look for every key |
| --- | --- | --- |
| one payment at a time, median of 60, in two runs | 34 and 40 ms | 101 ms in both |
| 50,000 a second offered for 15 s, in four runs | 40,000 to 46,000 saved, median 0.7 to 1.6 s | 41,000 to 44,000 saved, median 1.5 to 2.2 s |
| only one validator downloads | 17 to 32 ms | 15 to 24 s, for each payment |
| none downloads | saved | still pending after 120 s |
| `--via` a validator that takes payments and serves no new slot, while the other three download | saved | still pending after 120 s |

It was undone for the last two rows. Saving must need no download (N15), and a key must be settled once the log makes progress and f + 1 download it (P2). Every firm whose validator's link is slower than the log,
and which may read nowhere else, would pay later and later. `only_the_first_payment_after_a_restart_waits_for_a_download` and the second test above failed.

No cheaper look is as right. Take a gateway that runs alone, and one whose copy has just had a key saved, in a batch that no validator which it can ask has downloaded. Both can be shown the same order and the same kind of
header, since only a batch's bytes tell whose payments it holds. The first must pay that key, so the second does. Hence any look must end without an answer at some time, as the one after a pause does.

- **To ask the validators without a download** learns nothing: they hold a chunk and a header, and the one that made the batch may be away, or lie.
- **A look with a time limit before every stamping** would slow every payment, and leave this bug wherever reading lags. Where it does not lag, what it would gain is only the time of one download:
  [no look finds a payment that is still under way](backup-put-back-in-place.md#what-stays-open). It was not built.
