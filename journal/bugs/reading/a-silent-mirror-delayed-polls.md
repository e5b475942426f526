# One silent mirror delayed the polls of a gateway again and again

**Found by** an independent test of mirrors, run by a model.

**How it showed.** With one machine of three off, a payee that polled its gateway waited 4.6 to 13 s, six to eight times in 90 s.

**Cause.** Every 5 s a poll asks a random second source whether the log really ends there. A silent one got 5 s, while the gateway held the payments that it had.

**Fix.** That check now holds a poll for at most 1 s. It then ends in the background, and the next poll goes on at its source if that has proven more. A mirror that answers no ping is still asked, but another is asked at once. Skipping silent sources would have let two liars refer to each other while the honest one was slow.

**Cost.** A mirror that sends nothing at all for 0.9 s loses its say on where an ordinary read ends. That took 5 s.

**Test.** `a_second_source_that_answers_only_after_the_poll_has_ended_is_still_heard` and `a_mirror_that_answers_no_ping_is_still_asked_and_is_not_waited_for`.
