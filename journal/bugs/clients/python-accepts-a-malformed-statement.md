# Python accepted a statement that `verify` refused

## How it showed

An independent test mutated statements at random. Python accepted any `path`, and a `size` or `first` of 2³², in a slot without topics. No payment could be forged or hidden so.

## Cause

Such a slot uses none of those fields, and Python returned before it had parsed them.

## Fix

It parses all three first, with Rust's bounds.

## Test

`test_the_unused_fields_of_a_slot_without_topics_must_have_their_form` in `clients/python/tests/test_statements.py`.
