# A gateway deleted a history that it had no right to read again

## How it showed

We suspected it from the code, and a test of the machine confirmed it. A gateway that may only submit was restarted with more `--keep-hours` than its history reached. It deleted that, could download nothing, and answered no key from then on. Going back to the former hours did not help.

## The cause

The history was deleted before anything showed that another could be had.

## The fix

It is deleted only once a validator has let the gateway download a batch, for which it asks for that of its tip. Until then the gateway answers the keys that it knows, and refuses others with a message that names the right.
Its history ages meanwhile, and so becomes long enough by itself. A history that may lack a pending key is still deleted at once, since no wait mends that.

An independent test then showed that the port still refused known keys in that state, as requests that had waited through a start. That check now applies only to keys that the history lacks.

## The tests

`a_copy_that_may_not_read_keeps_a_history_that_it_could_not_fill_again`, and `a_gateway_that_may_not_read_further_back_answers_the_keys_that_it_has`.
