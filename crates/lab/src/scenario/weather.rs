//! The state of every link at any time: `[[link]]` entries, traces and events taken together.
//!
//! Later entries override earlier ones, each direction by itself. Events come on top: the lowest
//! cap wins and delays add. When the load ends, all that is left is the distance between regions.

use std::collections::BTreeSet;
use std::time::Duration;

use super::plan::LinkEntry;
use super::{Fault, Link, Node, Scenario};

/// How much of its rate a link's queue holds, unless the file says otherwise.
pub(super) const DEFAULT_QUEUE: Duration = Duration::from_millis(100);

/// All links at one time.
#[derive(Clone, Debug, PartialEq)]
pub struct Weather {
    links: Vec<Link>,
    cuts: Vec<Cut>,
}

#[derive(Clone, Debug, PartialEq)]
struct Cut {
    inside: Vec<Node>,
    one_way: bool,
}

impl Weather {
    /// The link of `node`.
    pub fn link(&self, node: Node) -> Link {
        self.links[usize::from(node)]
    }

    /// Whether what `from` sends gets to `to`. `None` is a remote client, which is outside every
    /// cut. A link with a cap of zero is down.
    pub fn reaches(&self, from: Option<Node>, to: Option<Node>) -> bool {
        let is_down = from.is_some_and(|node| self.link(node).up_mbps == Some(0.0))
            || to.is_some_and(|node| self.link(node).down_mbps == Some(0.0));
        !is_down
            && self.cuts.iter().all(|cut| {
                let inside = |end: Option<Node>| {
                    end.is_some_and(|node| cut.inside.binary_search(&node).is_ok())
                };
                inside(from) == inside(to) || (cut.one_way && inside(to))
            })
    }
}

impl Scenario {
    /// The links at `time`. `None` is the time before the load, when no event has begun and no
    /// link is down, so that the validators can find each other.
    pub fn weather(&self, time: Option<Duration>) -> Weather {
        let links = (0..self.nodes).map(|node| match time {
            Some(time) => self.link_at(node, time),
            None => self.link_without_events(node, Duration::ZERO).up_and_running(),
        });
        let on = self.episodes.iter().filter(|episode| time.is_some_and(|now| episode.is_on(now)));
        let cuts = on.filter_map(|episode| match episode.fault {
            Fault::Cut { one_way } => Some(Cut { inside: episode.nodes.clone(), one_way }),
            _ => None,
        });
        Weather { links: links.collect(), cuts: cuts.collect() }
    }

    /// The link of `node` at `time`.
    pub fn link_at(&self, node: Node, time: Duration) -> Link {
        if time >= self.length {
            return Link::default();
        }
        let lowest = |cap: Option<f64>, other| cap.into_iter().chain(other).reduce(f64::min);
        let mut link = self.link_without_events(node, time);
        for episode in self.episodes.iter().filter(|episode| episode.holds(node, time)) {
            match episode.fault {
                Fault::Throttle { up_mbps, down_mbps } => {
                    link.up_mbps = lowest(link.up_mbps, up_mbps);
                    link.down_mbps = lowest(link.down_mbps, down_mbps);
                }
                Fault::Delay(delay) => link.extra_delay += delay,
                _ => {}
            }
        }
        link
    }

    fn link_without_events(&self, node: Node, time: Duration) -> Link {
        let shards = self.membership.all_shards();
        let row = if shards.contains(&node) { node - shards.start } else { node };
        self.link_entries(node).fold(Link::default(), |earlier, entry| {
            let has_rates = entry.up_mbps.or(entry.down_mbps).is_some();
            entry.trace.at(row, time).unwrap_or(Link {
                up_mbps: entry.up_mbps.or(earlier.up_mbps),
                down_mbps: entry.down_mbps.or(earlier.down_mbps),
                extra_delay: if has_rates { Duration::ZERO } else { earlier.extra_delay },
            })
        })
    }

    fn link_entries(&self, node: Node) -> impl Iterator<Item = &LinkEntry> {
        self.links.iter().filter(move |entry| entry.nodes.contains(&node))
    }

    /// How much of its rate the link of `node` queues, each way. It never changes during a run.
    pub fn queue_of(&self, node: Node) -> Duration {
        let own = self.link_entries(node).filter_map(|entry| entry.queue).last();
        own.unwrap_or_else(|| self.default_queue())
    }

    /// The same for a link that no `[[link]]` entry names, such as an outside client's.
    pub fn default_queue(&self) -> Duration {
        self.network.as_ref().map_or(DEFAULT_QUEUE, |network| network.queue)
    }

    /// The share of packets that are lost between any two links, each way: from 0 to 1.
    pub fn loss(&self) -> f64 {
        self.network.as_ref().map_or(0.0, |network| network.loss)
    }

    /// The times at which a link may change, in order. The last is the end of the load.
    pub fn weather_changes(&self) -> Vec<Duration> {
        let rows = self.links.iter().flat_map(|entry| entry.trace.times());
        let events = self.link_episodes().flat_map(|(from, until)| [from, until]);
        let during = rows.chain(events).chain([Duration::ZERO]).filter(|time| *time < self.length);
        during.chain([self.length]).collect::<BTreeSet<_>>().into_iter().collect()
    }

    /// Whether anything at all must stand between the validators.
    pub fn shapes_links(&self) -> bool {
        self.network.is_some() || !self.links.is_empty() || self.link_episodes().next().is_some()
    }

    fn link_episodes(&self) -> impl Iterator<Item = (Duration, Duration)> {
        self.episodes.iter().filter_map(|episode| match episode.fault {
            Fault::Throttle { .. } | Fault::Delay(_) | Fault::Cut { .. } => {
                Some((episode.from, episode.until))
            }
            _ => None,
        })
    }
}
