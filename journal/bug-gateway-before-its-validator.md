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

## Tests

`a_gateway_and_a_follower_start_while_their_url_does_not_answer` and `a_gateway_finds_the_only_validator_that_admits_it_though_that_starts_later`. Both failed without the fix.

## Cost

Those three commands wait for a mistyped URL, and say so once unless they print JSON. After such a start their messages may call the validator by a wrong id.
