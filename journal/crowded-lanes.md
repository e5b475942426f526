# Crowded lanes

## The questions for many machines

Each was written before its run. The slowest payments of `firms-128` and `peak-128` are in lanes that nearly fill their uplinks. Does it mend them if such a lane offers to fewer voters and tells its gateways to look for room?
And what is the highest load with a p99 of 2.5 s? Both depend on the 128 swinging links and on the costs of 127 offers, which one machine cannot hold.

Second: the first traces show gateways that move to idle validators on thin links. Do tests with padding find those links among 128 noisy machines, and does the drop still keep its bounds?

Third: what does each of the three parts gain by itself, on one cluster? And where do 700,000 and a million a second stand once gateways also look further away?
