# Followers took all of a gateway's descriptors, and stopped its payments

## How it showed

An independent test of the limits, run by a model, gave a gateway 1,024 open files and three mirrors. Seven applications each followed a topic with their 64 reads. The folder halted with "Too many open files", and neither payments nor `/livez` were answered.

## Cause

Each gRPC read and each statement dialled connections of its own, about one for each mirror. They counted against no limit. The 768 descriptors that the gateway kept for itself did not grow with the cluster either.

## Fix

An application's reads share one set of connections, and there are eight sets. Only a read that has [a turn](../../decisions/gateway/charging-each-credential.md) dials anything else. The gateway's own descriptors grow with the validators, mirrors and shards. Clippy forbids `Client::separate` elsewhere in the crate. The same load now holds 62 descriptors.

## What it cost

A read whose application has stopped taking pages can hold up that application's other reads for a quarter of a second. A gateway of 128 validators and three mirrors of 32 shards needs a limit of 1,360 open files to start.

## Test

`a_modest_application_pays_and_reads_while_all_others_are_at_their_limits`, which allows 400 descriptors.
