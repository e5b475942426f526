# While the folder hung, every attempt stayed in memory

## How it showed

An independent test of paying, run by a model, had a gateway's syncs hang while applications retried. 960 attempts of 900 KB left 960 MB.

## Cause

The driver's inbox is bounded by a count of 1,024, and each message owned its payments, also after its caller had given up.

## Fix

A message only refers to the payments that its caller holds, and those are charged to the caller's credential. All offers that wait for the driver share 16 MiB, and the application that holds least goes first.

## What it cost

One uncontended lock for each offer.

## Test

`attempts_that_are_given_up_while_the_folder_hangs_leave_nothing_behind`.
