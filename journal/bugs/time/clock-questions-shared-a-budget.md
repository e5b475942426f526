# A busy peer's questions about clocks got no answers

## How it showed
A reproduction founded a cluster with two honest validators and one that squats. Its first payment often took over 30 s, where 10 s were expected.

## Cause
The squatter repeats 100 offers a second, which cost twice its budget of requests (M5). Its questions about clocks drew on the same budget, so most were dropped. Its wait counts only time in which a quorum answers, and the quorum needed its vote.
An honest validator that fetches many blocks can use up that budget too.

## Fix
Those questions have a budget of their own, of twice what an honest validator asks.

## Test
`a_voter_that_asks_too_much_of_its_peers_stops_waiting_for_a_time_when_they_do`, in the simulator.
