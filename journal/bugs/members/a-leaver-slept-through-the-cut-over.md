# A leaver that slept through the cut-over never handed on

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** A validator was down with an accepted transaction while its seat passed on and the cluster was cut over. Started with the new release, it waited for ever, and advised switching back.

**Cause.** This release opens no store until it has the proof of the cut-over. Members told a former key nothing after the epoch that had retired it, and a leaver asked for nothing more.

**Fix.** A leaver that may hand on gets every proof up to that of the cut-over, and asks for them. Its status also names `charter update`, which it needs if all members have moved.

**Cost.** Such a leaver learns the charters between its leaving and the cut-over. An expelled one does not.

**Test.** `a_leaver_gets_the_proofs_up_to_the_cut_over`.
