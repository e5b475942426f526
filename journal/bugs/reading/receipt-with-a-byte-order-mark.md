# `verify` refused a receipt with a byte order mark

## How it showed

An independent test of the clients saved a true receipt as Windows does. `verify` called it no receipt, and did not say why.

## Cause

Statements and cluster files were decoded as text, and receipts were not.

## Fix

Both verifiers decode a receipt in the same way: UTF-8 with or without the mark, or UTF-16 with it. Rule F11 says so.

## Test

The two cases with a mark in `docs/vectors/texts.json`, which both verifiers are held to.
