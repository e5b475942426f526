# Errors quoted secrets

## How it showed
An independent test of the clients found a bucket's secret in the error for a missing comma, a key in that for `--config node.key`, and a token in that for a token file given as `--applications`.
A password in a bucket's endpoint was logged, and `/readyz` showed it to strangers.

## Cause
The TOML library quotes the line at fault, and the S3 library the URL of each failed request. `/readyz` repeated the status, which otherwise needs a credential.

## Fix
A TOML error gives the line, the column and the key, and no text of the file. An endpoint with a user or a password is refused, whether it comes from the options or the environment. `/readyz` gives its reason only to a known client.

## Test
`no_refusal_quotes_a_secret`, and the probe in `whoever_is_revoked_is_out_at_validators_and_mirrors_and_after_restarts`.
