//! The connections that belong to no client yet, and which of them goes first.
//!
//! That is the oldest from the address that has most. A flood asks for it at each new connection, under
//! the lock that every request needs, so no step here may look at all of them.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::net::{IpAddr, Ipv6Addr};
use std::sync::Arc;

use crate::connection::Connection;

/// Those of one address, by their numbers, and so oldest first.
type Group = BTreeMap<u64, Arc<Connection>>;

#[derive(Default)]
pub struct Strangers {
    groups: HashMap<IpAddr, Group>,
    /// Each group by its size, and then by the age of its oldest.
    ranking: BTreeSet<(usize, Reverse<u64>, IpAddr)>,
    count: usize,
}

impl Strangers {
    pub fn count(&self) -> usize {
        self.count
    }

    pub fn contains(&self, connection: &Connection) -> bool {
        self.groups.get(&origin(connection)).is_some_and(|it| it.contains_key(&connection.number))
    }

    pub fn add(&mut self, connection: Arc<Connection>) {
        self.change(origin(&connection), |group| group.insert(connection.number, connection));
    }

    pub fn remove(&mut self, connection: &Connection) {
        self.change(origin(connection), |group| group.remove(&connection.number));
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
            self.count -= group.len();
        }
        edit(&mut group);
        if let Some(rank) = rank(&group) {
            self.ranking.insert(rank);
            self.count += group.len();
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
