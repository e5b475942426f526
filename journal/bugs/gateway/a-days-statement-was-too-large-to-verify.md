# A gateway refused to verify the statement that it had made

## How it showed

An independent test that played a bank, run by a model, followed the manual's recipe with 9,000 orders of 2 KB. The statement had 27 MB, and `/v1/verify` answered 413.

## Cause

The whole body was read into memory first, and so had a limit of 16,000,000 bytes.

## Fix

A statement is judged as it arrives. Its verdict is still held until the end, because that decides the status, and because most clients read nothing before they have sent all. It is charged to its credential, and may have 256 MB. A temporary file was considered, but it would hold opened payments, and could fill the folder's disk.

## What it cost

A body that announces over 32 MB is refused after its first 64 bytes if it is no statement, and no longer before them.

## Test

`a_gateway_verifies_a_statement_of_more_than_16_mb`.
