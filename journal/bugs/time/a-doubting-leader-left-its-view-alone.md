# A leader that doubted its clock left its view alone

## How it showed
`all_clocks_can_be_far_ahead_for_an_hour_while_payments_get_the_true_time` passed with its own seed, and exceeded its bound of 1 s with 5 of 23 others. The payments took up to 2.4 s.

## Cause
A leader that doubts its clock sends its view change to everybody, who then leave its view at once (T4). That worked only in view 0.
The view changes that open a later leader view go to its leader alone, and the others enter that view by its proposal. This leader made none. So they dropped its view change as one of a view that they were not in, and waited for a complaint, or for the repeat after 1.5 s.

## Fix
Such a leader first sends everybody the certificate that opened its view, as the repeat already did. These are 160 payments in the simulator, one after another, with four validators whose clocks are all a year ahead.

| | the median wait | the longest |
| --- | --- | --- |
| before | 0.75 s | 2.4 s |
| after | 0.15 s | 0.2 s |

The five seeds now take 0.2 s at most.

## Test
`leaders_that_doubt_their_clocks_pass_the_lead_on_without_any_timeout`, in the simulator.
