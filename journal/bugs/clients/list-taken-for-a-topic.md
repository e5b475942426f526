# Python took a list for a topic

## How it showed
An independent test of the clients called `Gateway.read(topic=["bob"])`, as `pay` takes its topics. It yielded nothing, and raised nothing.

## Cause
The URL got the printed form of the list, which is a valid topic.

## Fix
`read`, `follow` and `pay` raise `TypeError` for a topic that is neither text nor bytes.

## Test
`test_a_list_does_not_pass_for_a_topic`
