# No alert fired while a nearly full audit disk refused every list

**Found by** an independent test of copies, run by a model.

**How it showed.** With 100 KB left, 17 tries of a list of 1,000 payments paid nothing. `can_pay` was 1 throughout, and no refusal was counted.

**Cause.** Any write that succeeded ended the alarm, and the refusal's own small line did.

**Fix.** The log counts as failing until its disk has room for the largest lines that it has refused. Payments that it refuses are counted.

**Cost.** The gateway is unready meanwhile, although it still pays what fits.

**Test.** `a_line_that_still_fits_does_not_end_the_alarm_of_a_list_that_does_not`.
