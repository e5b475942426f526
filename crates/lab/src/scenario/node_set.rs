//! Sets of nodes: `"all"`, `"3"`, `"0..6"`, `"1,5,8..12"`, `"region:asia"`, `"shards"`, `"shard:2"` and `"random:5"`.

use std::collections::BTreeSet;
use std::ops::Range;

use rand::Rng;
use rand::seq::SliceRandom;

use super::{Network, Node};

/// A set as it was written, checked against the cluster.
#[derive(Clone, Debug)]
pub enum NodeSet {
    These(Vec<Node>),
    Random(usize),
}

impl NodeSet {
    /// The `shards` are the last of all nodes. The error says what was expected.
    pub fn parse(
        text: &str,
        shards: Range<Node>,
        network: Option<&Network>,
    ) -> Result<Self, String> {
        let nodes = shards.end;
        if let Some(count) = text.trim().strip_prefix("random:") {
            return match count.trim().parse() {
                Ok(count) if (1..=usize::from(nodes)).contains(&count) => Ok(Self::Random(count)),
                _ => Err(format!("expected a count from 1 to {nodes} after `random:`")),
            };
        }
        let mut set = BTreeSet::new();
        for part in text.split(',') {
            set.extend(match part.trim().strip_prefix("shard") {
                Some(_) if shards.is_empty() => return Err("expected `shards` in this file".into()),
                Some("s") => shards.clone().collect(),
                Some(which) => {
                    let count = shards.len() as u16;
                    let picked = parse_part(which.strip_prefix(':').unwrap_or(part), count, None)?;
                    picked.into_iter().map(|it| shards.start + it).collect()
                }
                None => parse_part(part.trim(), nodes, network)?,
            });
        }
        if set.is_empty() {
            return Err("expected at least one node; a range stops before its end".into());
        }
        Ok(Self::These(set.into_iter().collect()))
    }

    /// The nodes that it names, or a draw from `free` if there are enough.
    pub fn draw(&self, mut free: Vec<Node>, rng: &mut impl Rng) -> Option<Vec<Node>> {
        match self {
            Self::These(nodes) => Some(nodes.clone()),
            Self::Random(count) => {
                free.shuffle(rng);
                let mut drawn = free.get(..*count)?.to_vec();
                drawn.sort_unstable();
                Some(drawn)
            }
        }
    }
}

fn parse_part(part: &str, nodes: u16, network: Option<&Network>) -> Result<Vec<Node>, String> {
    if part == "all" {
        return Ok((0..nodes).collect());
    }
    if let Some(name) = part.strip_prefix("region:") {
        let network = network.ok_or("expected a [network] table that lists the regions")?;
        if !network.regions.iter().any(|region| region == name) {
            return Err(format!("expected one of the regions {}", network.regions.join(", ")));
        }
        let is_there = |node: &Node| network.regions[network.region_of(*node)] == name;
        return Ok((0..nodes).filter(is_there).collect());
    }
    let number = |text: &str| {
        text.trim().parse::<Node>().map_err(|_| {
            r#"expected nodes such as "all", "3", "0..6", "1,5,8..12", "region:asia" or "random:5""#
        })
    };
    let range = match part.split_once("..") {
        Some((start, end)) => number(start)?..number(end)?,
        None => number(part).map(|node| node..node.saturating_add(1))?,
    };
    if range.end > nodes || range.start > range.end {
        return Err(format!("expected nodes from 0 to {}, found `{part}`", nodes - 1));
    }
    Ok(range.collect())
}
