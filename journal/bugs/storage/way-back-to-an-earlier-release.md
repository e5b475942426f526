# An earlier release would open a folder whose packs it cannot read

## How it showed

An independent review found it by reading. Packs have [new names and tags](forged-forms-and-sums.md), and the folder still had the old format's number. After a step back, an earlier release
would take those packs for lost, and write the catalogue of spilled chunks anew without them. The wire makes all validators take that step together.

## Cause

The format changed, and its version did not.

## Fix

Every release reads the file `owner` first. A start now writes it with version 3, which they refuse. A plain `fsck` leaves it as it is.

## Test

`earlier_releases_refuse_a_folder_that_this_one_has_founded_or_opened` failed before.

## Cost

A folder that this release has opened cannot go back to an earlier one, and nor can an archive that it has named.
