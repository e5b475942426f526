# `submit` passed over the gateway that it was given

**Found by** independent tests of the clients and of the gateway.

**How it showed.** `submit 'carol 30' --gateway URL` said "saved", even with nothing at that URL. It had sent plain bytes to a validator, which no payee reads, and which a rerun can repeat.

**Cause.** Only `--key` and `--topic` made a payment, and the address was then ignored.

**Fix.** The command is refused, and names both ways out. `TIDELOG_GATEWAY` alone changes nothing, since it stands in a shell for all commands.
The first fix told the flag from the variable by comparing their values, so a flag that repeated the variable was still passed over. So were `--gateway-token-file` and `--gateway-ca` alone.
The command now asks clap where each value came from, for every flag of the gateway's address, so a flag that is added later is covered too.

**Tests.** `a_gateway_that_is_named_for_plain_bytes_is_not_passed_over_in_silence` and `a_flag_that_repeats_the_variable_names_a_gateway_too`.
