# Lines that were paid in another cluster were called saved

## How it showed
An independent test of the clients gave `submit --lines --key` one cluster's file and another cluster's gateway. It said "saved", and exited with 0.

## Cause
Without `--receipt`, a run through lines verified nothing. A single payment did fail, but only after it was paid in the wrong cluster.

## Fix
The command names its cluster in each stream's metadata, and a gateway of another refuses the stream before it pays anything. That also holds when a balancer sends a later stream elsewhere. Each run also verifies the receipt of its first saved line, which takes one more request.

## Test
`a_gateway_of_another_cluster_pays_nothing`
