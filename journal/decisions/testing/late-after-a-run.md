# Links that run late after another run

**The problem.** With 128 validators on 32 virtual machines of 8 cores, reports said that the lab's links delivered
late "on machine N", by up to 380 ms. Validators take that for a queue. It showed with `real/tidewater-128` and
`real/third-slow-128` and hardly with `readers-128`, so the first guesses were a saturated shaper, or the clients
that share their members' links.

**Both were wrong.** The report named only the worst machine, and the records show the same on all 32. It lasts for
the first 20 seconds of the load and then stops, while the cores stay as busy. And it follows the order of the runs,
not the scenario. The table has the median of each machine's worst lateness in each second.

| cluster | run, in order | seconds 2 to 18 | seconds 22 to 45 | cores busy, then and later |
| --- | --- | --- | --- | --- |
| A | readers | 10 ms | 9 ms | 67 and 62% |
| | third-slow | **120 ms** | 5 ms | 56 and 48% |
| | tidewater | **131 ms** | 4 ms | 60 and 60% |
| B | readers | 18 ms | 18 ms | 71 and 67% |
| | third-slow | **133 ms** | 9 ms | 61 and 57% |
| | tidewater | **161 ms** | 12 ms | 68 and 68% |
| C | third-slow | 4 ms | 3 ms | 35 and 32% |
| | tidewater | **117 ms** | 2.5 ms | 34 and 41% |

Each later run started within seconds of the end of the one before, which freed 7 to 15 GB of memory and cached files
on each machine.

**The likely cause** is free page reporting. A Linux guest gives freed memory back to its host, a part every two
seconds for about half a minute, and the host's work on it can hold up the guest or its network. A machine of the same
kind has that feature on, and in three of the five late runs a machine's lateness repeats after two seconds
(correlations of 0.3 to 0.4, and none after one second). No experiment has confirmed it.

**The choice.** More shapers or a higher priority cannot help with that. The guide says to leave a minute between
runs, and the report now says on how many machines a sign showed.
