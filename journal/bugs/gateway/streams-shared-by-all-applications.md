# One application's idle streams shut the others out

## How it showed
An independent stress test left 64 `Submit` streams open. Another application then paid none of 10 payments over gRPC.

## Cause
All credentials shared the 64 streams, and the 32 MB for large bodies.

## Fix
Each credential has its own budget of both, as it has of requests and answers. Equal parts of one total would have shrunk with each application that is listed. So the worst case of memory now grows with the list.

## Test
`one_applications_idle_streams_use_up_only_its_own`
