# One cheat could fail the ceremony for a member that checked twice

## How it showed

A cheat sent a "corrected" dealing, a member took `check` again, and the cheat closed with the approval of its first dealing. That member's `finish` failed while the others' succeeded.
An independent review found it.

## Cause

The second `check` overwrote the dealings that the first had approved, so the member no longer had the share that its approval vouched for.

## Fix

An approval stands. A second `check` looks at a new dealing only if it has approved none of that dealer.

## Test

`a_dealer_cannot_take_back_a_dealing_when_a_member_checks_again` in `ceremony/src/steps/tests.rs`.
