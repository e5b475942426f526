# `submit` passed over the gateway that it was given

**Found by** independent tests of the clients and of the gateway.

**How it showed.** `submit 'carol 30' --gateway URL` said "saved", even with nothing at that URL. It had sent plain bytes to a validator, which no payee reads, and which a rerun can repeat.

**Cause.** Only `--key` and `--topic` made a payment, and the address was then ignored.

**Fix.** The command is refused, and names both ways out. `TIDELOG_GATEWAY` alone changes nothing, since it stands in a shell for all commands. So a flag that repeats that very value is still passed over.

**Test.** `a_gateway_that_is_named_for_plain_bytes_is_not_passed_over_in_silence`.
