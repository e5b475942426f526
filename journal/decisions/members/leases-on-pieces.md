# Leases on a leaver's pieces

**A piece names the last block that may order it, and a leaver turns to another member only once the log has passed that block.**

## The problem

A member [looks for a piece in the log](../../bugs/members/leaver-logged-twice.md) before it seals it, but cannot see a copy that another member is still dispersing. Independent tests got a second copy three times:
with a restart of a leaver that picked members at random, with a member that stalled for 30 s, and with a restart that went back to a seat that had been passed over, after a stall of 3 s.
Each patch had only made the leaver's guess better. No leaver can tell a slow member from a dead or lying one, so the first copy must be made void.

## The options

| option | verdict |
| --- | --- |
| Store the member, and stay with it. | A silent liar would keep the piece out of the log for ever, against G6. |
| The ledger marks a second copy as stale. | Each block would need a table of pieces, since a validator that fast-forwards has only the last blocks. Each verifier would need another kind of slot. |
| The ledger gives an expired piece no slot. | It looked like one line. But a laggard follows parent digests through the headers of its peers' blocks, and would never get that header. |
| A lease that ends at an agreed minute. | Wrong clocks can stop that time, and saving must not depend on them. |
| **Nobody vouches for a piece in an instance after its lease.** | Chosen. Fences already make vouching depend on the instance. No block, proof or client changes. |

The leaver believes no single member about the number of blocks. A lease counts from a block that its own holder has named, and a liar can replay bytes anyway. To wait one out, f + 1 members must each have seen the log grow by its length.
Their barriers make the blocks in an idle cluster. The leaver stores the holder and the length before it gives out a piece, so a restart goes back to that member.

A lease starts at 128 blocks, and doubles after every f + 1 failures, so no bound on delays need be known and liars alone cannot lengthen it.
A piece that expires blocks its lane until the owner opens a generation. So no member seals one with under 64 blocks left, or a thief of the key could void its lane at will.

One wrong guess was that a leaver could now leave a member at any failed call. A member that is busy with a piece hangs up on a restarted leaver, so before protocol 4 the tests' second copies came back. It is given 30 s again.

## What it costs

Each piece takes two barriers, and each change of member a lease's worth of blocks. Voters compare 16 bytes of each header's nonce. A former key that is not expelled can learn the number of blocks.

The rule first held only under protocol 4. Validators of 0.3.0 do propose expired pieces, and an asynchronous view needs q proposals to get their votes, so to refuse theirs could halt a mixed cluster for good.
But only the refusal needs protocol 4. Under any protocol, this release never proposes an expired piece. That leaves a second copy to a validator of 0.3.0, or to a liar, which can replay bytes anyway.

An independent test then let a leaver of 0.3.0 hand on to upgraded members, and got about 40 second copies. Members no longer answer its question, so it keeps its batches until it is upgraded.
A leaver whose disk is put back does not know of a lease that is still running.

## Tests

`leases.rs` among the protocol's tests, `a_stalled_members_piece_is_ordered_within_its_lease_or_never_and_its_lane_goes_on` in the simulator, and
`a_restarted_leaver_turns_to_another_member_only_once_the_first_lease_has_expired` on real nodes.
The latter runs under protocols 3 and 4.

The histories of `--leases` let a lease end amid random faults. Giving leases to the leavers of `--handovers` was not enough: 40 of those histories had 64 blocks on average, and none handed a batch on.
