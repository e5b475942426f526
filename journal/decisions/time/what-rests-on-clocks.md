# What rests on clocks, and why no rule can do without

**Two promises assume that at most f honest validators have wrong clocks: an entry's time, and the
retention of idempotency keys.** The first had [a proof](../../reviews/attacking-the-clock-rules.md#why-no-rule-bears-more-than-f-wrong-clocks)
that lets uptimes run fast too. The second had none. This page checks the one and gives the other.
[A review](../../reviews/judging-the-last-wrong-answers.md#the-proofs) has checked both.

Throughout, n = 3f + 1, and the validators are split into W with f + 1, and L and R with f each. A
protocol must go on while R are dead. For other n, W has n − 2f members.

## The time of an entry

The proof was checked by a model that had not written it, and it holds. It lets W's uptimes run fast
together with their wall clocks, though. So it leaves open whether a rule could bear any number of
wrong *wall* clocks beside true uptimes, which is the common fault. It cannot:

1. All clocks are right, and R are dead. W and L are switched off for a time D, and start again.
   They go on in the end, and date an entry at least D after the stop.
2. W are off only for a moment, and start with wall clocks that are D ahead. L and the client lie by
   acting as in the first history, and R are slow.

An uptime begins anew at a start, so W get the same inputs in both, and date the entry D ahead. ∎

An operator who confirms a clock is one of those inputs. T4 asked for one after 30
minutes, [until outages were to need none](a-count-for-each-boot.md). A false confirmation counts as a wrong clock.

## The retention of keys

**Claim.** Take any gateway that forgets keys at some time after their retention T, as one with a
bounded folder must, and that does so beside f dead validators. If all clocks of f + 1 honest
validators and of the gateway run fast, it can pay a key twice within T.

**Proof.** In the first history all clocks are right, and R are dead. The key k is paid, and so many
others that after some time U the gateway has forgotten k. It then gets a request with k, and pays it,
since it must take a key that it cannot tell from a new one.

In the second, all clocks of W and of the gateway run 2U/T times too fast. L lie by acting as in the
first history at that speed, the application sends at that speed, each message takes so much less
time, and R are slow. W and the gateway get the same inputs at the same readings of their own clocks.
So the gateway pays k again, after only T/2. ∎

That needs wrong wall clocks as well as fast uptimes. A third age, by the log's time, would bear fast
uptimes beside right wall clocks. It would narrow the assumption, and could not remove it.

**The rules need no more than that.** A key expires only when both of its ages have reached T (T6).
Each beat has the votes of n − 2f honest validators, and took 10 s if the uptime of just one of them
does not run fast (Lemma 41). So at most f fast uptimes do no harm, and wall clocks have no say at all.
The gateway's own uptime is a second guard but no assumption, since a thief of the signing key can forge it.

## What is no such limit

A process that is resumed from a snapshot of its memory can sign a second batch for one place, and is
then named as a liar. A rule could prevent that, at the price of
[one more write](../recovery/two-writes-of-the-witness.md) for each payment. But no promise rests on
it: that seat has really signed both, which is all that G12 says, and it counts among the f anyway.
