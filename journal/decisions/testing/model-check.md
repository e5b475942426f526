# Making the model of agreement small enough to finish

**Problem.** The bugs from not adopting a lock show only in a late view, and each led view at the
start pushes them one view further. The model confirms it: without adoption and with one led view,
three views look safe (120,581 states) and four do not. So with two led views it needs five.

**What was cut away first.** There is no network: a signature exists or does not. The liar signs
everything, so two honest signatures are a quorum. The adversary plays every runner and knows every
coin, so each view has one runner that matters. Honest validators are interchangeable.

| attempt | 4 views | 5 views |
| --- | --- | --- |
| every interleaving | 13.9 million states | not done in 3 minutes |
| also forget signatures that nobody can complete, and who made them | 2.7 million | not done in 60 s |
| view by view (below), as first written | | 6 views: 71.5 million |
| view by view, and forget what a laggard knows of its old view | | 4.2 million |

The wrong guess was that old signatures made the size. It was one validator lagging in view 0, which
keeps every old view alive. A step needs only signatures of its own and lower views, so any run can be
sorted view by view, and then nobody lags. That replaced the second attempt's code altogether.

**Choice.** The test command checks five views in sorted order and three in every order, in 7 s. The
sorting argument needs every rule, so the checks with a rule taken out use every order. They stop at
the first violation.

**Limit.** It is a model of the rules. That the code keeps them is what the stories and seeds are for.
