# A contact could not be changed after the first charter

## How it showed
An independent test of the operator's tools edited a `contact` after a handover. The reload said `applied`, but `status` kept the old one, and `draft` had no option for it.

## Cause
From the first charter on, only addresses were still taken from the cluster file.

## Fix
A contact follows the rule of addresses: the file's holds until a charter changes it, which `draft --contact` does.

## Test
`a_contact_can_be_changed_after_the_first_charter`.
