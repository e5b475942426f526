//! Whether a list of members leaves room for the charters that will replace their keys (rule H1).
//!
//! No charter may drop an account, a party or a topic. So a cluster whose lists fill a charter could
//! never replace a leaked key, and founders and drafters must stop before that.

use crate::{Addresses, Charter, Mirrors, Operator, Parties, Payers, Terms, codec};

/// All fields of a charter that do not grow with its lists, at their longest.
const FIXED_BYTES: usize = 256;
/// A node's name, contact and addresses count as at least this long, so that its successor's fit.
const DETAILS_BYTES: usize = 256;
/// A seat's keys, its part of the coin's key, its numbers, and its expulsion.
const SEAT_BYTES: usize = 240;
/// The key and the id of a mirror or a shard.
const SEATLESS_BYTES: usize = 48;
/// An account's number, its longest name, its own retention, and the most keys that it can have.
const ACCOUNT_BYTES: usize = 56 + 35 * Payers::MAX_KEYS;

/// How far the largest charter with some lists exceeds what a charter may have. Replacing keys does
/// not change it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, thiserror::Error)]
#[error(
    "the nodes, accounts, parties and topics are {0} bytes too many for a charter, which must keep \
     room to replace their keys"
)]
pub struct Excess(usize);

impl Excess {
    /// What ends it.
    pub const REMEDY: &str = "list fewer, or let one topic that ends in `*` stand for several";

    /// That of a cluster whose seats have these `holders`.
    pub fn of<'a>(
        holders: impl ExactSizeIterator<Item = (&'a Operator, &'a Addresses)>,
        mirrors: &Mirrors,
        payers: &Payers,
        parties: &Parties,
    ) -> Self {
        let details = |it: (&Operator, &Addresses)| codec::encode(&it).len().max(DETAILS_BYTES);
        let seatless = mirrors.nodes().map(|(node, _)| (&node.operator, &node.addresses));
        let most = Charter::most_bytes(holders.len());
        let needed = FIXED_BYTES
            + holders.map(|it| SEAT_BYTES + details(it)).sum::<usize>()
            + seatless.map(|it| SEATLESS_BYTES + details(it)).sum::<usize>()
            + payers.iter().count() * ACCOUNT_BYTES
            + parties.iter().map(|it| codec::encode(it).len()).sum::<usize>();
        Self(needed.saturating_sub(most))
    }

    /// That of the seats of `terms`, with these other lists.
    pub fn beside(terms: &Terms, mirrors: &Mirrors, payers: &Payers, parties: &Parties) -> Self {
        let holders = terms.seats.iter().map(|it| (&it.node.operator, &it.node.addresses));
        Self::of(holders, mirrors, payers, parties)
    }

    /// Fails if it is greater than it was `before` a change.
    pub fn within(self, before: Self) -> Result<(), Self> {
        if self <= before { Ok(()) } else { Err(self) }
    }
}
