# A gateway said nothing when the log had forked

## How it showed

We found it by reading the code, after tests with restored disks had forked the log.

## The cause

A gateway moves only over a batch that extends its tip, so it never followed a fork. But it took every contradiction for one validator's lie, and went on calling the lost payments saved.

## The fix

At its start and every 10 s, it asks for the order proof of its tip's slot. If no validator has one, it asks for a barrier. A proof of another batch there, or of a shorter chain, ends the process, so its reads end too and `GatewayDown` pages. A file `forked` keeps a supervisor's restart from hiding that. We did not infer forks from the answers that the machine gets anyway, since an idle gateway gets none that differ from a lagging validator's. A gateway that only reads keeps no proof, and notices nothing.

## The test

`a_gateway_whose_payment_the_log_has_lost_ends_and_does_not_start_again`.
