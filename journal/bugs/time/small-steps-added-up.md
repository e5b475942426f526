# Small steps of a quorum's clocks added up without end

## Who found it
A review of the clock rules called the size of a step a choice. An independent record of requests, made by a model, showed on real processes that their sum had no bound.

## How it showed
Three of four clocks stepped ahead by 50 s four times, as after one bad time server, and were then put right. Nobody doubted them. The log's time was 200 s ahead, and a payment with a minute to spare was called late.

## Cause
Each believed step became the count from which the next was measured.

## Fix
A validator also keeps a *base*, which is its count without the small steps, and believes a step unaided only within a minute of that (T4). The base follows the count once a day, so that a clock which drifts by up to 0.07% and is corrected in steps needs no operator.

That alone is not enough. The first validator to pass the minute hears from f + 1 peers that they are at +50 s, which is within a minute of its +100 s. It would believe them, and then vouch for them in turn.
So the peers' word takes a validator beyond its base only if they are beyond that themselves, as they are after a confirmation. That holds only among equal bases.

| option | verdict |
| --- | --- |
| Let the peers' word agree to within a few seconds. | Steps of a few seconds would still add up. |
| Never move the base. | Machines whose uptime drifts would all need an operator in the end. |
| Let the allowance grow with the base's age. | After a year it would be hours. |

## What remains
Over f clocks that err alike with equal bases still move the time by a minute in each day, and so by two around the moment at which the base moves. They move it by 30 minutes at a start, and by any amount at a founding.
[No rule can remove that](../../reviews/attacking-the-clock-rules.md#why-no-rule-bears-more-than-f-wrong-clocks), and a smaller limit for a start would call operators after every short outage.
**With different bases the sum is still unbounded.** We first thought that f + 1 validators with a higher base could take the others only a minute further. [A review](../../reviews/breaking-the-protocols-fixes.md) showed 399 s after eight steps:
those that are vouched for move their base to the wall clock, and vouch for the first group at the next step. Bases that are half a second apart are enough.

The review proposed that a validator which is beyond its base on its peers' word alone keep that base, and name no time. That was not tried. By reading, one whose clock was put right by over a minute would then depend on its peers' answers for up to a day,
and vouch for nobody meanwhile. [Another rule has mended it since.](clocks-took-turns-at-vouching.md)

## What it cost
If all but f machines are paused together for over a minute in one day, and their uptimes stand still meanwhile, their operators must confirm the clocks. One such pause of over a minute needed that before.

## Tests
`clocks_that_creep_ahead_together_move_time_by_a_minute_at_most` in the simulator, and `the_steps_of_one_day_are_believed_up_to_a_minute_in_all` and `peers_vouch_for_a_sum_of_steps_only_if_they_believe_such_a_sum_themselves`.
