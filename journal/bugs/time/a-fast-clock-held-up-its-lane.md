# A validator that believed a fast clock held up its lane

**Found by** [a review of the clock rules](../../reviews/attacking-the-clock-rules.md), made by a model.

**How it showed.** A validator started with a clock that was 20 minutes fast, and accepted a plain transaction. Its voters waited for that timestamp, and so did every payment behind it.

**Cause.** The peers' times could end a doubt, and never begin one. Only `status` used them.

**Fix.** A validator that is [outvoted](../../decisions/time/a-count-for-each-boot.md) by over 5 s makes no timestamp, refuses plain transactions and does not lead. It still votes and carries payments.

**Cost.** Clients of such a validator turn to another. When all clocks step ahead together, each validator refuses until it has its peers' next answers.

**Tests.** `a_validator_whose_clock_is_fast_holds_up_nothing_in_its_lane`, and `a_validator_whose_peers_all_name_a_time_20_minutes_earlier_accepts_no_plain_transaction`, which was expected to fail.
