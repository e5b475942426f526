# An upgraded port admitted view keys unasked

**Found by** an independent test of the clients in 0.4.0, run by a model.

**How it showed.** A port listed a token under a payer's name. After the upgrade, whoever had that payer's view key could read other firms' earlier payments there, in the clear. Such an entry also overrode `"*"`.

**Cause.** The terms for a key fell back on any entry of the same name.

**Fix.** Only an entry with `charter_keys`, or the default of a cluster that was founded with them, admits a key. An ordinary entry of that name takes rights away and sets the limits. Simply dropping the fallback would have given a restricted firm the rights of `"*"`.

**Cost.** A gateway that was admitted only in that undocumented way needs an entry with `charter_keys`.

**Test.** `an_entry_with_a_token_takes_rights_from_its_namesakes_keys_and_gives_them_none` tries all 250 combinations. `the_entry_with_a_members_name_gives_its_keys_their_rights_and_their_one_rate` relied on the bug, and now admits that payer by `"*"`, and checks that its token's entry does not.
