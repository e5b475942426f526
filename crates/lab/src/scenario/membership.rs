//! Who holds which seat, and when.
//!
//! The file numbers the founders, then the spares, then the mirrors, then their shards. The cluster gives out node ids in the order in
//! which it lists nodes, so there the mirrors and shards come before the spares.

use std::ops::Range;
use std::time::Duration;

use tidelog_core::{NodeId, ValidatorId};

use super::Node;

/// The founders, and all that changes later.
#[derive(Clone, Debug, Default)]
pub struct Membership {
    /// How many founders there are.
    pub seats: u16,
    /// How many validators start outside the committee.
    pub spares: u16,
    /// How many mirrors there are.
    pub mirrors: u16,
    /// How many shards each of them has.
    pub shards: u16,
    /// By time. The first begins epoch 1.
    pub changes: Vec<Change>,
}

/// One charter.
#[derive(Clone, Debug, PartialEq)]
pub struct Change {
    /// When the members approve it.
    pub at: Duration,
    /// Who gives up a seat.
    pub leave: Vec<Node>,
    /// Who takes each of those seats, and then new ones. A seat that nobody takes is removed.
    pub join: Vec<Node>,
    /// Who keeps a seat under new keys.
    pub rekey: Vec<Node>,
}

impl Change {
    /// The holder of each seat after it.
    pub fn apply(&self, holders: Vec<Node>) -> Vec<Node> {
        let successor = |holder| match self.leave.iter().position(|it| *it == holder) {
            Some(place) => self.join.get(place).copied(),
            None => Some(holder),
        };
        let added = self.join.iter().skip(self.leave.len()).copied();
        holders.into_iter().filter_map(successor).chain(added).collect()
    }
}

impl Membership {
    /// The holder of each seat, once all that is approved by `time` is in force.
    pub fn holders(&self, time: Duration) -> Vec<Node> {
        let approved = self.changes.iter().filter(|it| it.at <= time);
        approved.fold((0..self.seats).collect(), |holders, change| change.apply(holders))
    }

    /// The seat that `node` holds at some time.
    pub fn seat(&self, node: Node) -> Option<ValidatorId> {
        let (mut holders, mut changes) = (Vec::from_iter(0..self.seats), self.changes.iter());
        while !holders.contains(&node) {
            holders = changes.next()?.apply(holders);
        }
        holders.iter().position(|it| *it == node).map(|seat| ValidatorId(seat as u16))
    }

    /// Those that give up a seat at some time.
    pub fn leavers(&self) -> impl Iterator<Item = Node> {
        self.changes.iter().flat_map(|it| it.leave.iter().copied())
    }

    /// Those that take one over.
    pub fn newcomers(&self) -> impl Iterator<Item = Node> {
        self.changes.iter().flat_map(|it| it.join.iter().copied())
    }

    /// Whether `node` starts outside the committee, and is no mirror.
    pub fn is_spare(&self, node: Node) -> bool {
        node >= self.seats && !self.is_mirror(node)
    }

    /// All shards, beginning with the first mirror's.
    pub fn all_shards(&self) -> Range<Node> {
        let first = self.seats + self.spares + self.mirrors;
        first..first + self.mirrors * self.shards
    }

    /// Whether `node` is a mirror or a shard.
    pub fn is_mirror(&self, node: Node) -> bool {
        node >= self.seats + self.spares
    }

    /// Whether `node` is part of the cluster when the run ends.
    pub fn stays(&self, node: Node) -> bool {
        self.is_mirror(node) || self.seat(node).is_some() && self.leavers().all(|it| it != node)
    }

    /// The nodes that the cluster ever lists, each with its node id.
    pub fn ids(&self) -> impl Iterator<Item = (Node, NodeId)> {
        let by_seat = |change: &Change| {
            let mut join = change.join.clone();
            join.sort_by_key(|node| self.seat(*node));
            join
        };
        let mirrors = self.seats + self.spares..self.all_shards().end;
        let all = (0..self.seats).chain(mirrors).chain(self.changes.iter().flat_map(by_seat));
        all.zip((0..).map(NodeId))
    }

    /// That of `node`, unless it is a spare that never joins.
    pub fn id(&self, node: Node) -> Option<NodeId> {
        self.ids().find(|(it, _)| *it == node).map(|(_, id)| id)
    }
}
