# A halted validator claimed to have taken a confirmation of its clock

**Found by** reading, in an independent test of the validators' core that a model ran.

**How it showed.** `tidelog clock confirm` succeeded at a halted validator, although no orderer was there to take it. If the clock had leapt during the halt, the command was needed again afterwards.

**Cause.** The note was deleted once the summary showed no doubt, and a halted validator's summary is old.

**Fix.** It is deleted once the summary has a base that is no older than the note. Otherwise the command fails after 20 s, and says that nothing is confirmed.

**Test.** `a_halted_validator_does_not_claim_to_have_taken_a_confirmation`.
