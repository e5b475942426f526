//! Expands events into episodes: repeats them, and draws their random sets.
//!
//! A random set comes from the honest nodes that no other episode holds when it begins. So the
//! order of drawing matters, and it is this: named sets, then random liars (who are dishonest even
//! before they lie), then the rest. Within each group, earlier episodes draw first.

use std::time::Duration;

use rand::Rng;

use super::node_set::NodeSet;
use super::{Episode, Fault, Membership, Node};

/// One `[[event]]` table, checked.
pub struct Event {
    pub at: Duration,
    pub lasts: Option<Duration>,
    pub every: Option<Duration>,
    pub nodes: NodeSet,
    /// Its victims, if it has any, are still to be filled in.
    pub fault: Fault,
    pub victims: Option<NodeSet>,
}

#[derive(Default)]
pub struct Timeline {
    pub episodes: Vec<Episode>,
    pub liars: Vec<Node>,
    pub remarks: Vec<String>,
}

impl Event {
    fn starts(&self, end: Duration) -> impl Iterator<Item = Duration> {
        std::iter::successors(Some(self.at), |start| Some(*start + self.every?))
            .take_while(move |start| *start < end)
    }

    /// Whether it names `node` as a liar, or for something else that is on at `time`.
    pub fn names(&self, node: Node, time: Duration, end: Duration) -> bool {
        let is_on = |from| from <= time && self.lasts.is_none_or(|lasts| time < from + lasts);
        matches!(&self.nodes, NodeSet::These(nodes) if nodes.contains(&node))
            && (self.is_lie() || self.starts(end).any(is_on))
    }

    fn is_lie(&self) -> bool {
        matches!(self.fault, Fault::Lie(_))
    }

    fn is_random(&self) -> bool {
        matches!(self.nodes, NodeSet::Random(_))
    }
}

impl Timeline {
    /// Only those that have a seat at the time are drawn at random and count against f.
    pub fn expand(
        events: &[Event],
        members: &Membership,
        end: Duration,
        rng: &mut impl Rng,
    ) -> Self {
        let mut repeats: Vec<_> = events
            .iter()
            .flat_map(|event| event.starts(end).map(move |from| (event, from)))
            .collect();
        repeats.sort_by_key(|(event, from)| (event.is_random(), !event.is_lie(), *from));

        let mut timeline = Self::default();
        let mut victims = Vec::new();
        for (event, from) in repeats {
            let until = event.lasts.map_or(end, |lasts| end.min(from + lasts));
            if let Some(struck) = timeline.draw(event, from, members, rng) {
                timeline.episodes.push(Episode {
                    from,
                    until,
                    nodes: struck,
                    fault: event.fault.clone(),
                });
                victims.push(&event.victims);
            }
        }

        for (episode, victims) in timeline.episodes.iter_mut().zip(victims) {
            if let (Fault::Lie(lies), Some(victims)) = (&mut episode.fault, victims) {
                let mut honest = members.holders(episode.from);
                honest.retain(|node| !timeline.liars.contains(node));
                lies.victims = victims.draw(honest.clone(), rng).unwrap_or(honest);
            }
        }
        let (liars, nodes) = (timeline.lying_validators(members), members.seats);
        if liars > tolerated(nodes) {
            timeline
                .remarks
                .push(format!("{liars} of {nodes} nodes lie, which voids the promises"));
        }
        timeline.episodes.sort_by_key(|episode| episode.from);
        timeline
    }

    /// The most liars that any one committee has.
    fn lying_validators(&self, members: &Membership) -> usize {
        let later = members.changes.iter().map(|change| members.holders(change.at));
        let count = |nodes: Vec<Node>| nodes.iter().filter(|it| self.liars.contains(it)).count();
        later.map(count).fold(count((0..members.seats).collect()), usize::max)
    }

    fn draw(
        &mut self,
        event: &Event,
        from: Duration,
        members: &Membership,
        rng: &mut impl Rng,
    ) -> Option<Vec<Node>> {
        let is_free = |node: &Node| {
            !self.liars.contains(node)
                && !self.episodes.iter().any(|episode| episode.holds(*node, from))
        };
        let mut free: Vec<_> = members.holders(from).into_iter().filter(is_free).collect();
        let room = tolerated(members.seats).saturating_sub(self.lying_validators(members));
        if event.is_lie() && matches!(event.nodes, NodeSet::Random(count) if count > room) {
            free.clear();
        }
        let Some(struck) = event.nodes.draw(free, rng) else {
            let (name, second) = (event.fault.name(), from.as_secs_f64());
            self.remarks.push(format!("`{name}` at {second} s was skipped: too few nodes to draw"));
            return None;
        };
        if event.is_lie() {
            self.liars.extend(&struck);
            self.liars.sort_unstable();
            self.liars.dedup();
        }
        Some(struck)
    }
}

/// f, for a cluster of `nodes`.
fn tolerated(nodes: u16) -> usize {
    usize::from(nodes - 1) / 3
}
