# A newcomer that was cut off paged nobody

**Found by** an independent test of the operator's tools, with a firewall that nobody had opened.

**How it showed.** The charter passed, and its seat had no vote. With f of 2 or more, no alert paged anywhere.

**Cause.** The newcomer never heard of its epoch, and the alerts excuse a newcomer that waits.

**Fix.** The excuse now ends: `TidelogNewcomerWaits` pages after half an hour. The newcomer cannot tell the two causes of its wait apart, so the alert names both. Paging all members for any unheard seat would wake 127 operators for each restart.

**Test.** "a newcomer whose epoch does not come" in `alerts.test.yml`.
