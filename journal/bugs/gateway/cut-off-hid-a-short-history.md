# Being cut off hid that a gateway's history was too short

**Found by** reading, in an independent test of a payer's answers, run by a model. Nobody has seen it happen.

**Cause.** `State::ignorance` looked for `Role::Starting`, and `Role::CutOff` takes that role's place. So a gateway whose key a spare had cut off could say 404 of a kept key that lay before its history.

**Fix.** The state says apart from the role whether the history is whole, and questions about keys go by that.

**Cost.** None.

**Test.** `a_gateway_whose_history_is_too_short_calls_no_key_unknown_though_it_is_cut_off`.
