# After 1,024 takeovers, a counter of 0.3.0 looks like a statement

**Found by** reasoning about [the rule for keys of 0.3.0](../gateway/keys-of-0.3.0-had-no-stated-retention.md). It is mended for folders that read those takeovers, and open for empty ones.

## How it shows

A gateway is rolled back to 0.3.0 and given more hours. Its 1,024th takeover in a row has the ten low bits of its counter at 0 again, and so seems to state the hours from before the rollback, for all keys.
A gateway of this release with those fewer hours then forgets or skips a key too early, and pays it again.

## What we tried

0.3.0 adds exactly 1 to a counter, and this release never does. So **a term whose counter is one above that of a term of 0.3.0 is one too.** That is the rule now, and a folder that was upgraded again keeps all those keys.

We had hoped that this would do for empty folders as well. It does not: one that walks back finds enough age within the false term, and begins there without having seen the term before it. A full folder that looks ahead to the newest batch has the same gap.

| option for an empty folder | verdict |
| --- | --- |
| Have more low bits. | 0.3.0 reaches every higher counter in the end, so no form of a counter is proof. Each further bit also halves the 2²⁴ takeovers for which a receipt's counter is exact in JavaScript, in every account. |
| Mark each batch in another field. | 0.3.0 fixes all fields but `elapsed`. It can sign any low value there, and a high one would make a partner of 0.3.0 skip keys. A mark in the low bits would be evidence only by chance. |
| Believe a term only after walking back to its takeover. | That is sound. But a lone writer's term lasts for years, and nothing in it shows whether there was a rollback. Every empty folder of every account would have to list it all, from the archives, before it pays. |
| Have validators refuse that takeover. | The gateway of 0.3.0 could then never pay again, and validators that are rolled back too would not refuse. |

So one header cannot tell the two cases apart, and the only sound way that we know takes the standby on an empty folder away from all accounts. We did not build that.
The upgrade step closes the hole, since it states the highest hours.

## The tests

`a_folder_that_has_read_the_takeovers_of_the_last_release_takes_none_for_a_statement` fails without the new rule. `no_number_of_takeovers_by_the_last_release_states_a_retention` is expected to fail.
