# A gateway that started before its validator exited, or took the wrong home

## How it showed

A tester, on real processes, started a gateway 3 s before its validator. With `--via URL` it exited. With `--identity` and no `--node`, where only that validator
admitted it, most reads got 503 until it was restarted. N24 promises that a start needs no validator.

## Cause

Both ways asked once, at the start, which validator is home. If nobody admitted the certificate then, home stayed validator 0. A read gives up after f + 1 denials, so it
reached the right one only by chance.

## Fix

If nobody admits a certificate, the command goes on asking every 2 s, and the first that does becomes its client's home (`Client::settle_home`).

A gateway, `read --follow` and `export --follow` go on if the URL in `--via` does not answer. All requests go to that URL, so its id serves only to name it in messages.
It is then taken from `--node`, or else from the cluster file if that lists the URL, or else is 0.

## Two faults of that fix

A tester found both, on real processes.

- Whoever first answered `status` became home, and either right allows that. Beside a validator that gave only one, 23 of 30 reads got 503, or 6 of 20 submissions were denied.
  Now a command tries the rights that it needs (`Client::try_right`). Until a validator gives them all it makes do with the best, and goes on asking.
- With the wrong `--ca` a follower waited for ever, and under `--json` in silence. Now it exits if the certificate is not trusted, as it used to, and always says why it waits.

A later tester, on real processes, found that one home is not enough. If one validator lets a gateway submit and only another lets it read, or its home only votes, up to two reads in three got 503.
So did those of a gateway that may only read, and started early. Now a read asks every validator once before any denial counts against it, so one that all deny takes n tries to end, and not f + 1.
`a_gateway_pays_at_one_validator_and_reads_at_the_only_one_that_lets_it` shows it.

## Tests

`a_gateway_and_a_follower_start_while_their_url_does_not_answer` and `a_gateway_finds_the_only_validator_that_admits_it_though_that_starts_later`. Both failed without the fix.
So did, for the two faults, `so_it_does_though_another_has_given_it_one_of_its_two_rights`, `a_command_turns_to_the_validator_that_gives_the_right_it_needs` and
`a_follower_ends_if_its_url_is_not_trusted_and_never_waits_in_silence`.

## Cost

Those three commands wait for a mistyped URL, and say so once. After such a start their messages may call the validator by a wrong id.
Trying a right takes a round trip. If no validator gives all, a start waits up to 5 s for those that are silent.

## A short command did not wait

A tester found this on real processes, by pausing the only validator that lets a certificate submit. If that stayed silent through the 5 s of the search, a short `submit --identity`
made do with another home, and ended when that and f others had denied it. Nothing was saved, but it should have waited.

Now a short command sends nothing while all that answer deny it and some validator is silent. It says so once, and asks again every 2 s until its timeout. Then it names a silent one.
It waits in the same way while nobody answers, since a home that was guessed could deny it too. A port whose certificate is not trusted has answered.
Tokens play no part in this: with a token there is no search, since `--via` or `--node` must name its validator.

`a_submission_waits_for_its_own_validator_though_that_is_silent_through_the_search` and `so_do_a_pinned_payment_and_a_read_while_that_is_down_but_not_beyond_their_timeout` fail without the fix.

An independent test then found two faults in this. The first version ended after 2 s if nobody answered, whatever `--timeout` said, where a payment used to outlast a restart of all validators.
And it stopped waiting once its own validator answered that it was starting, so a read again ended with the others' denial. Now it waits for that one too. When its time is up it tries that one all the same,
since a validator that is restoring its log may have the part that is wanted. If another has denied it, it then keeps to that one, whose failure is the one to report.
`so_they_do_while_no_validator_answers` and `a_read_waits_for_its_own_validator_to_serve_and_else_ends_with_that_one_s_failure` fail without these.

The cost: while a validator is down, a certificate that nobody admits fails only after the timeout, and so does any command while all are. A read whose only validator is restoring its log, or was restarted and has no quorum, begins only after the timeout: an independent test measured 30 s, where it was 1. The last search may end up to 5 s after that, and a command that finds its home late still has its whole timeout.
