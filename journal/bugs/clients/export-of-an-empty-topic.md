# An export of an empty topic looked complete

## How it showed
A tester ran `export --topic ""`, as an unset shell variable would. It exited with 0, and had only the payments without a topic. A topic of 65 bytes exported nothing.

## Cause
Unlike `read`, it did not check its topic.

## Fix
It refuses a topic that no payment can have.

## Test
`an_export_of_a_topic_that_no_payment_can_have_is_refused`, in the cluster's `refusals.rs`.

## Cost
A table that was made with the empty topic can no longer be continued.
