# Errors quoted secrets that were given as paths or URLs

## How it showed
Independent tests found a password of `--via` in an error, and a private key that was pasted as `port.key`. Every other path and URL had the same fault, and `--help` showed the values of variables.

## Cause
Messages quote paths and URLs in hundreds of places, as they should.

## Fix
Such a value is refused where it enters, by the name of its key or flag: in `read_toml`, and once for the command line and the environment. The cluster file is exempt, since it is public and stored ones must open. The client drops a user and password from any address.
A token cannot be told from a path, so the error for a file of a token, password or client certificate that cannot be read names only its purpose.

An independent test then found that this stopped a validator whose bucket is behind a proxy with a password, and refused a contact with an `@` in its path. Both keys are now exempt.

## Test
`the_proxy_of_a_bucket_may_have_a_password`, and `no_message_quotes_a_secret_that_is_given_in_the_place_of_a_path_or_a_url`.
