# `discarded` let the same lie through at a restarted gateway

## How it showed

An independent test of the clients, run by a model, had a payee discard a refuted page and read again at a restarted gateway, which served the same lie before it heard an honest mirror. The payee's `discarded` then passed for an answer to the second refutation too.

## Cause

A refutation is named by its slot, so that alone cannot tell the two apart. The tail can, but it was compared with what a kept cursor had seen, which was the lie.

## Fix

What a cursor has seen before the latest refutation is used neither for a comparison nor for a page. For an application that sends no tail, a kept cursor that has already served it under the same `discarded` still tells it.

## What it cost

After a refutation, each application's next request reads its tail again.

## Test

`an_application_that_is_given_a_lie_again_after_discarding_it_is_told_again`.
