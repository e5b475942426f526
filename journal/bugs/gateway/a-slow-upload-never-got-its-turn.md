# A gateway on a thin link never got a long enough turn (partly open)

**Found by** a review of the gateway, run by a model.

**How it showed.** A payment whose upload took 20 s stayed pending for good, while another gateway of the account was busy.

**Cause.** The busy gateway never waited over 10 s. The slow one backed off ever longer, so the busy one also forgot that it had been there.

**Fix.** A gateway that loses the chain during a moving upload comes back after the usual wait, up to seven times. The other doubles the turn each time, up to 64 s. A gateway whose upload does not move backs off as before. To upload before the takeover is impossible, since a batch names the chain hash that it extends.

**Cost.** The busy gateway refuses payments during those turns. An upload of over a minute is still not paid beside it.

**Test.** `a_copy_on_a_slow_link_gets_its_key_paid_beside_a_busy_one`. The expected failure of that name had let no byte of the batch arrive, so that no fix could pass it. It now uploads for 20 s.
