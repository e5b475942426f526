# A bucket's old proofs fell short of a higher `agree` for good

**Found by** an independent test of reading, run by a model.

**How it showed.** After the founders had raised `agree`, one mirror's bucket gave no statement of the time before.

**Cause.** A block counted as proven by the folder that its pack lay in, which said what had been enough at the time.

**Fix.** A check verifies the attestations against today's cluster. The list of losses remembers what statements needed,
and when that rises, every proof is a gap until it has been read again. Those that fall short are made anew. The offline
mirror unites all copies of a block in one archive, and passes over a false one.

**Cost.** Such a change has the mirror read all its proofs once, and prove the weak ones at 20 blocks a second.

**Test.** `one_bucket_gives_a_statement_of_the_time_before_the_founders_raised_agree`.
