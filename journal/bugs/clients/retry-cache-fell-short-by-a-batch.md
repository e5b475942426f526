# A retry within the stated retry cache was logged twice

**Found by** an independent test of limits in 0.4.0, run by a model.

**How it showed.** G8 covers a validator's newest 400,000 transactions. A retry of the 392,893rd newest got a second position.

**Cause.** The cache dropped its oldest batch whole as soon as the total was over a limit. The store's copy for restarts did the same with its bytes. The tests filled the cache exactly, behind a batch of one transaction.

**Fix.** A batch goes only once its newest transaction is beyond a limit.

**Cost.** The cache holds up to one more batch, and the store up to one more segment.

**Test.** `every_transaction_within_the_limits_is_found_wherever_they_cut_a_batch`.
