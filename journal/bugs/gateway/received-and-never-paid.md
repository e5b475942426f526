# A payment that the audit log had received was never paid, and got no further line

**Found by** an independent test against outside systems, run by a model.

**How it showed.** Of about 270 applications that hung up just after sending, 215 to 267 left a line `received`, no payment and no other line. Five SIGTERMs left 81 and 105. The manual told auditors that such a payment is still paid.

**Cause.** A hang-up dropped the handler between that line's sync and the driver. Cancellations and streams were alike, and a stop dropped everything.

**Fix.** A payment or cancellation runs in a task of its own, and a stream finishes the group that it has begun. Each is an `Attempt`, which writes `unanswered` if it is dropped between `received` and its outcome, so no path can forget that line. A stop lets no attempt begin, waits 3 s for the open ones, closes the rest and syncs. Nothing can cover a kill, and the manual now says so.

**Cost.** A stop takes up to 3 s longer while payments are open and the log stands still. An application gets 429 while 4,096 of its requests go on after a hang-up.

**Tests.** `what_the_log_has_received_is_carried_out_or_closed_though_its_application_hangs_up` and `a_stop_gives_all_that_the_log_has_received_its_last_line`.
