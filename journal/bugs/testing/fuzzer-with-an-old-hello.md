# The fuzzer of the framing spoke an old version

## How it showed
`fuzz/run 240 framing` failed after 95 runs: a well-formed message was not delivered.

A run of the fuzzers found it.

## Cause
The target had wire version 2 written into its hello. The mesh has spoken 3 since the first fixes, and rightly hung up.
CI builds the fuzzers and does not run them, so nobody saw it.

## Fix
The target takes the version from the mesh.

## Test
The target itself.
