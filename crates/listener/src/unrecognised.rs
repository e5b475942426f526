//! Connections that belong to no client yet, and which of them goes first.
//!
//! That is the oldest from the address that has most. A flood asks for it at each new connection, under
//! the lock that every request needs, so no step here may look at all of them.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::net::{IpAddr, Ipv6Addr};
use std::sync::Arc;

use crate::connection::Connection;

/// Those of one address, by their turns, and so oldest first.
type Group = BTreeMap<u64, Arc<Connection>>;

#[derive(Default)]
pub struct Unrecognised {
    groups: HashMap<IpAddr, Group>,
    /// Each group by its size, and then by the age of its oldest.
    ranking: BTreeSet<(usize, Reverse<u64>, IpAddr)>,
    /// By the connections' numbers. Age counts from when one was added here.
    turns: HashMap<u64, u64>,
    next_turn: u64,
}

impl Unrecognised {
    pub fn count(&self) -> usize {
        self.turns.len()
    }

    pub fn contains(&self, connection: &Connection) -> bool {
        self.turns.contains_key(&connection.number)
    }

    pub fn add(&mut self, connection: Arc<Connection>) {
        let turn = self.next_turn;
        self.next_turn += 1;
        self.turns.insert(connection.number, turn);
        self.change(origin(&connection), |group| group.insert(turn, connection));
    }

    pub fn remove(&mut self, connection: &Connection) {
        if let Some(turn) = self.turns.remove(&connection.number) {
            self.change(origin(connection), |group| group.remove(&turn));
        }
    }

    pub fn first_to_go(&self) -> Option<Arc<Connection>> {
        let (_, Reverse(oldest), origin) = self.ranking.last()?;
        Some(self.groups[origin][oldest].clone())
    }

    fn change<T>(&mut self, origin: IpAddr, edit: impl FnOnce(&mut Group) -> T) {
        let rank = |group: &Group| Some((group.len(), Reverse(*group.keys().next()?), origin));
        let mut group = self.groups.remove(&origin).unwrap_or_default();
        if let Some(rank) = rank(&group) {
            self.ranking.remove(&rank);
        }
        edit(&mut group);
        if let Some(rank) = rank(&group) {
            self.ranking.insert(rank);
            self.groups.insert(origin, group);
        }
    }
}

/// What counts as one address. Whoever has one IPv6 address has its whole /64.
fn origin(connection: &Connection) -> IpAddr {
    match connection.source {
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
        address => address,
    }
}
