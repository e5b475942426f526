# The count of ready mirrors ignored membership

**Found by** an independent test of the operator's tools, on a real Prometheus.

**How it showed.** After the protocol had risen with both mirrors on 0.3.0, reads by topic failed, yet the validators counted two ready mirrors and nobody was paged.
In a healthy cluster, every waiting newcomer and every leaver paged that payees get no payments.

**Cause.** Both sides of the count went without membership. An outdated mirror hears of no block, so it reports no lag. A node that is no member is connected to no mirror, so it counts none.

**Fix.** A mirror is ready only as a member, and `TidelogTooFewMirrors` fires only at members.

**Tests.** `a_mirror_is_ready_only_while_it_keeps_up`, and that alert's case in `deploy/monitoring/alerts.test.yml`.
