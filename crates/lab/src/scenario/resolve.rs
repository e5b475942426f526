//! Turns the file as written into a [`Scenario`]: fills in defaults, and checks what types cannot.

use std::path::Path;
use std::time::Duration;

use tidelog_core::{Mirror, Mirrors, Payers};
use toml::Spanned;

use super::file::{self, Amount, File, Mode, Sizes};
use super::mistake::Source;
use super::node_set::NodeSet;
use super::plan::{LinkEntry, seeded};
use super::timeline::Timeline;
use super::trace::Trace;
use super::weather::DEFAULT_QUEUE;
use super::{
    Expect, Limits, Load, Membership, Mistake, Network, Node, Place, ReadMode, Reader, Scenario,
    payments,
};

const DEFAULT_SEED: u64 = 1;
const DEFAULT_SETTLE: Duration = Duration::from_secs(120);
const DEFAULT_TX_BYTES: usize = 250;
const LARGEST_TX_BYTES: usize = 1_000_000;
const DEFAULT_CLIENT_MBPS: f64 = 100.0;
const DEFAULT_READS_PER_S: f64 = 5.0;

/// What the tables of a file are checked against.
pub struct Context<'a> {
    pub source: &'a Source<'a>,
    pub length: Duration,
    settle: Duration,
    /// The founders, the spares, the mirrors and their shards.
    pub nodes: u16,
    pub membership: Membership,
    pub seed: u64,
    network: Option<Network>,
    /// Known once the events are expanded.
    liars: Vec<Node>,
    vote_only: Vec<Node>,
}

impl Scenario {
    /// Reads and checks a file, and the traces that it names.
    pub fn load(path: &Path) -> Result<Self, Mistake> {
        let text =
            std::fs::read_to_string(path).map_err(|error| Mistake::unreadable(path, &error))?;
        Self::parse(&text, path)
    }

    /// Checks `text`. Mistakes name `path`, and traces are relative to it.
    pub fn parse(text: &str, path: &Path) -> Result<Self, Mistake> {
        scenario(&Source { path, text })
    }
}

fn scenario(source: &Source) -> Result<Scenario, Mistake> {
    let file: File = toml::from_str(source.text).map_err(|error| {
        source.at_byte(error.span().map_or(0, |span| span.start), error.message())
    })?;
    let nodes = u16::try_from(*file.nodes.get_ref()).ok().filter(|n| (4..=1000).contains(n));
    let validators = nodes.ok_or_else(|| source.at(&file.nodes, "expected 4 to 1000 nodes"))?;
    if let Some(key) = file.mirrors.as_ref().filter(|it| usize::from(*it.get_ref()) > Mirrors::MAX)
    {
        return Err(source.at(key, format!("expected at most {} mirrors", Mirrors::MAX)));
    }
    if let Some(key) = file.spares.as_ref().filter(|it| *it.get_ref() > 1000 - validators) {
        return Err(source.at(key, "expected at most 1000 nodes and spares together"));
    }
    let [spares, mirrors, shards] = [&file.spares, &file.mirrors, &file.shards]
        .map(|key| key.as_ref().map_or(0, |it| *it.get_ref()));
    if let Some(key) =
        file.shards.as_ref().filter(|_| mirrors == 0 || usize::from(shards) > Mirror::MAX_SHARDS)
    {
        let most = Mirror::MAX_SHARDS;
        return Err(
            source.at(key, format!("expected `mirrors`, and at most {most} shards for each"))
        );
    }
    let membership = Membership { seats: validators, spares, mirrors, shards, changes: Vec::new() };
    let mut context = Context {
        source,
        length: file.seconds.get_ref().seconds(),
        settle: file.settle_seconds.map_or(DEFAULT_SETTLE, Amount::seconds),
        nodes: membership.all_shards().end,
        seed: file.seed.unwrap_or(DEFAULT_SEED),
        network: file
            .network
            .as_ref()
            .map(|table| network(source, table, &membership))
            .transpose()?,
        membership,
        liars: Vec::new(),
        vote_only: Vec::new(),
    };
    if context.length.is_zero() {
        return Err(source.at(&file.seconds, "expected a load that lasts longer than 0 s"));
    }

    let (changes, faults): (Vec<_>, Vec<_>) = file
        .event
        .iter()
        .map(Spanned::get_ref)
        .partition(|it| *it.verb.get_ref() == file::Verb::Change);
    let events = each(&faults, |_, event| context.event(event))?;
    context.membership = context.changes(changes, &events)?;
    let mut rng = seeded(context.seed, "events");
    let timeline = Timeline::expand(&events, &context.membership, context.length, &mut rng);
    context.liars = timeline.liars;
    if let Some(text) = &file.vote_only {
        context.vote_only = context.validators(&file.vote_only, "vote_only")?;
        if (0..context.nodes)
            .filter(|it| {
                context.membership.stays(*it) && *it < context.membership.all_shards().start
            })
            .all(|it| context.liars.contains(&it) || context.vote_only.contains(&it))
        {
            return Err(
                source.at(text, "expected an honest node that downloads, to check the log at")
            );
        }
    }

    let loads = each(&file.load, |index, load| {
        let name = &load.get_ref().name;
        if file.load[..index].iter().any(|earlier| earlier.get_ref().name == *name) {
            return Err(source.at(name, "expected a name that no other load has"));
        }
        context.load(index, load)
    })?;
    let mut verbs = file.event.iter().map(|event| &event.get_ref().verb);
    if let Some(verb) = verbs.find(|verb| *verb.get_ref() == file::Verb::KillGateway)
        && !loads.iter().any(Load::via_gateway)
    {
        return Err(source.at(verb, "expected a load with `topics` for this"));
    }
    let mut gateways = 0;
    for (load, written) in loads.iter().zip(&file.load).filter(|(load, _)| load.via_gateway()) {
        gateways += load.nodes.len() as u64 * u64::from(load.clients_per_node);
        if gateways > Payers::MAX_ACCOUNTS.into() {
            let most = Payers::MAX_ACCOUNTS;
            let expected = format!("expected at most {most} gateways in all: each has an account");
            return Err(source.at(written, expected));
        }
    }
    let mut remarks = timeline.remarks;
    remarks.extend(file.load.iter().flat_map(|load| ignored_keys(load.get_ref())));
    Ok(Scenario {
        links: each(&file.link, |index, link| context.link(index, link))?,
        readers: each(&file.reader, |index, reader| context.reader(index, reader))?,
        expects: each(&file.expect, |index, expect| context.expect(index, expect, &loads))?,
        loads,
        about: file.about,
        nodes: context.nodes,
        membership: context.membership,
        seed: context.seed,
        length: context.length,
        settle: context.settle,
        network: context.network,
        limits: limits(source, &file.limits)?,
        episodes: timeline.episodes,
        liars: context.liars,
        vote_only: context.vote_only,
        remarks,
    })
}

fn each<T, U>(
    tables: &[T],
    check: impl Fn(usize, &T) -> Result<U, Mistake>,
) -> Result<Vec<U>, Mistake> {
    tables.iter().enumerate().map(|(index, table)| check(index, table)).collect()
}

fn network(
    source: &Source,
    table: &file::Network,
    members: &Membership,
) -> Result<Network, Mistake> {
    let (regions, one_way) = match (&table.regions, &table.rtt_ms) {
        (Some(regions), Some(rtt_ms)) => {
            (regions.get_ref().clone(), one_way_delays(source, regions, rtt_ms)?)
        }
        (Some(regions), None) => return Err(source.at(regions, "expected `rtt_ms` with this")),
        (None, Some(rtt_ms)) => return Err(source.at(rtt_ms, "expected `regions` with this")),
        (None, None) => (vec!["everywhere".into()], vec![vec![Duration::ZERO]]),
    };
    if let Some(loss) = table.loss_percent.as_ref().filter(|loss| loss.get_ref().0 > 100.0) {
        return Err(source.at(loss, "expected a percentage from 0 to 100"));
    }
    let mirrors = members.seats + members.spares..;
    let coordinators = mirrors.flat_map(|it| std::iter::repeat_n(it, members.shards.into()));
    Ok(Network {
        coordinators: members.all_shards().zip(coordinators).collect(),
        regions,
        one_way,
        jitter: table.jitter_ms.map(Amount::millis).unwrap_or_default(),
        queue: table.queue_ms.map_or(DEFAULT_QUEUE, Amount::millis),
        loss: table.loss_percent.as_ref().map_or(0.0, |percent| percent.get_ref().0 / 100.0),
    })
}

fn one_way_delays(
    source: &Source,
    regions: &Spanned<Vec<String>>,
    rtt_ms: &Spanned<Vec<Vec<Amount>>>,
) -> Result<Vec<Vec<Duration>>, Mistake> {
    let (count, rows) = (regions.get_ref().len(), rtt_ms.get_ref());
    if count == 0 {
        return Err(source.at(regions, "expected at least one region"));
    }
    if rows.len() != count || rows.iter().any(|row| row.len() != count) {
        let expected = format!("expected {count} rows of {count} round trips, one for each region");
        return Err(source.at(rtt_ms, expected));
    }
    Ok(rows.iter().map(|row| row.iter().map(|rtt| rtt.millis() / 2).collect()).collect())
}

fn limits(source: &Source, table: &file::Limits) -> Result<Limits, Mistake> {
    let lane_tx_per_s = positive_rate(source, &table.lane_tx_per_s)?;
    let lane_mb_per_s = positive_rate(source, &table.lane_mb_per_s)?;
    Ok(Limits {
        chunk_store_mb: table.chunk_store_mb,
        whole_log_mb: table.whole_log_mb,
        lane_batches_per_s: table.lane_batches_per_s,
        lane_transactions_per_s: lane_tx_per_s.map(|rate| rate.ceil() as u64),
        lane_bytes_per_s: lane_mb_per_s.map(|mb| (mb * 1e6).round() as u64),
        sync_time: table.sync_ms.map(|it| it.millis()).unwrap_or_default(),
        witness_time: table.witness_ms.map(|it| it.millis()).unwrap_or_default(),
    })
}

fn positive_rate(source: &Source, key: &Option<Spanned<Amount>>) -> Result<Option<f64>, Mistake> {
    match key {
        Some(rate) if rate.get_ref().0 == 0.0 => Err(source.at(rate, "expected a rate above 0")),
        _ => Ok(key.as_ref().map(|rate| rate.get_ref().0)),
    }
}

/// A file may spell out every key of a load, so one that its `place` overrules is no mistake.
fn ignored_keys(load: &file::Load) -> impl Iterator<Item = String> {
    let place = load.place.unwrap_or_default();
    let ignored = [
        ("mbps", load.mbps.is_some() && place != file::Place::Outside),
        ("remote", load.remote == Some(true) && place != file::Place::Anywhere),
    ];
    ignored.into_iter().filter(|(_, is_ignored)| *is_ignored).map(|(key, _)| {
        format!("`{key}` has no effect on the load `{}`, given its `place`", load.name.get_ref())
    })
}

impl Context<'_> {
    pub fn node_set(&self, text: &Spanned<String>) -> Result<NodeSet, Mistake> {
        NodeSet::parse(text.get_ref(), self.membership.all_shards(), self.network.as_ref())
            .map_err(|expected| self.source.at(text, expected))
    }

    /// The nodes of a table that is not an event: all, unless it says otherwise.
    fn nodes(&self, text: &Option<Spanned<String>>, table: &str) -> Result<Vec<Node>, Mistake> {
        let Some(text) = text else { return Ok((0..self.nodes).collect()) };
        let honest = (0..self.membership.seats).filter(|node| !self.liars.contains(node)).collect();
        let drawn = self.node_set(text)?.draw(honest, &mut seeded(self.seed, table));
        drawn.ok_or_else(|| self.source.at(text, "expected no more nodes than are honest"))
    }

    /// The same, without the mirrors.
    fn validators(
        &self,
        text: &Option<Spanned<String>>,
        table: &str,
    ) -> Result<Vec<Node>, Mistake> {
        let mut nodes = self.nodes(text, table)?;
        nodes.retain(|node| !self.membership.is_mirror(*node));
        match text {
            Some(text) if nodes.is_empty() => {
                Err(self.source.at(text, "expected validators, and not only mirrors"))
            }
            _ => Ok(nodes),
        }
    }

    /// Where the clients of a load start. A spare is among those only if the file singles it out.
    fn homes(&self, text: &Option<Spanned<String>>, table: &str) -> Result<Vec<Node>, Mistake> {
        let nodes = self.validators(text, table)?;
        match text.as_ref().filter(|it| it.get_ref().trim() != "all") {
            None => Ok((0..self.membership.seats).collect()),
            Some(_) if nodes.iter().all(|it| self.membership.seat(*it).is_some()) => Ok(nodes),
            Some(text) => Err(self.source.at(text, "expected no spare that never joins")),
        }
    }

    /// `from` and `until`, which default to the whole load and end by `latest`.
    fn window(
        &self,
        from: &Option<Spanned<Amount>>,
        until: &Option<Spanned<Amount>>,
        latest: Duration,
    ) -> Result<(Duration, Duration), Mistake> {
        let start = from.as_ref().map_or(Duration::ZERO, |from| from.get_ref().seconds());
        let end = until.as_ref().map_or(self.length, |until| until.get_ref().seconds()).min(latest);
        match from.as_ref().or(until.as_ref()) {
            Some(key) if start >= end => {
                let (start, end) = (start.as_secs_f64(), end.as_secs_f64());
                let expected =
                    format!("expected `from` before `until`, found {start} s to {end} s");
                Err(self.source.at(key, expected))
            }
            _ => Ok((start, end)),
        }
    }

    fn link(&self, index: usize, table: &Spanned<file::Link>) -> Result<LinkEntry, Mistake> {
        let link = table.get_ref();
        let up_mbps = link.up_mbps.or(link.mbps).map(|mbps| mbps.0);
        let down_mbps = link.down_mbps.or(link.mbps).map(|mbps| mbps.0);
        let trace = match (&link.trace, up_mbps.or(down_mbps)) {
            (Some(name), None) => self.trace(name)?,
            (None, Some(_)) => Trace::default(),
            (Some(name), Some(_)) => {
                return Err(self.source.at(name, "expected a trace or rates, not both"));
            }
            (None, None) if link.queue_ms.is_some() => Trace::default(),
            (None, None) => {
                let expected =
                    "expected `mbps`, `up_mbps`, `down_mbps`, `trace` or `queue_ms` here";
                return Err(self.source.at(table, expected));
            }
        };
        let nodes = self.nodes(&link.nodes, &format!("link {index}"))?;
        Ok(LinkEntry { nodes, up_mbps, down_mbps, trace, queue: link.queue_ms.map(Amount::millis) })
    }

    fn trace(&self, name: &Spanned<String>) -> Result<Trace, Mistake> {
        let path = self.source.path.with_file_name("").join(name.get_ref());
        let text = std::fs::read_to_string(&path).map_err(|error| {
            self.source.at(name, format!("expected a trace at {}: {error}", path.display()))
        })?;
        Trace::parse(&text, &path)
    }

    fn load(&self, index: usize, table: &Spanned<file::Load>) -> Result<Load, Mistake> {
        let load = table.get_ref();
        let tx_bytes = match &load.tx_bytes {
            None => (DEFAULT_TX_BYTES, DEFAULT_TX_BYTES),
            Some(sizes) => {
                let (min, max) = match *sizes.get_ref() {
                    Sizes::Fixed(size) => (size, size),
                    Sizes::Between(min, max) => (min, max),
                };
                if min == 0 || min > max || max > LARGEST_TX_BYTES {
                    let expected = "expected sizes from 1 to 1000000 bytes, the smaller first";
                    return Err(self.source.at(sizes, expected));
                }
                (min, max)
            }
        };
        if let Some(clients) = load.clients_per_node.as_ref().filter(|n| *n.get_ref() == 0) {
            return Err(self.source.at(clients, "expected at least one client"));
        }
        let (from, until) = self.window(&load.from, &load.until, self.length)?;
        let mbps = positive_rate(self.source, &load.mbps)?.unwrap_or(DEFAULT_CLIENT_MBPS);
        let place = match load.place.unwrap_or_default() {
            file::Place::Anywhere => Place::Anywhere,
            file::Place::Member => Place::Member,
            file::Place::Outside => Place::Outside { mbps },
        };
        Ok(Load {
            name: load.name.get_ref().clone(),
            nodes: self.homes(&load.nodes, &format!("load {index}"))?,
            tx_per_s: load.tx_per_s.0,
            tx_bytes,
            zipf: load.zipf.map_or(0.0, |zipf| zipf.0),
            clients_per_node: load.clients_per_node.as_ref().map_or(1, |count| *count.get_ref()),
            failover: load.failover.unwrap_or(true),
            remote: load.remote == Some(true) && place == Place::Anywhere,
            place,
            receipts: load.receipts.unwrap_or_default(),
            payments: payments::payer(self.source, load, tx_bytes)?,
            from,
            until,
        })
    }

    fn reader(&self, index: usize, reader: &file::Reader) -> Result<Reader, Mistake> {
        let terms = payments::payee(self.source, reader)?;
        self.window(&reader.from, &None, self.length)?;
        let mode = match (reader.mode.unwrap_or(Mode::Follow), &reader.reads_per_s) {
            (Mode::Follow, None) => ReadMode::Follow,
            (Mode::Payee, None) => ReadMode::Payee(terms),
            (Mode::Follow | Mode::Payee, Some(rate)) => {
                return Err(self.source.at(rate, "expected this key only with mode = \"current\""));
            }
            (Mode::Current, rate) => ReadMode::Current {
                reads_per_s: positive_rate(self.source, rate)?.unwrap_or(DEFAULT_READS_PER_S),
            },
        };
        let mut nodes = self.nodes(&reader.nodes, &format!("reader {index}"))?;
        let shards = self.membership.all_shards();
        let is_vote_only = |node: &Node| self.vote_only.contains(node) || shards.contains(node);
        if let Some(text) = reader.nodes.as_ref().filter(|_| nodes.iter().any(is_vote_only)) {
            return Err(self.source.at(text, "expected no node that is `vote_only`, and no shard"));
        }
        nodes.retain(|node| !is_vote_only(node));
        let verify = reader.verify.as_ref().is_some_and(|it| *it.get_ref());
        let named = reader.signers.as_ref();
        let named = named.map(|_| self.nodes(&reader.signers, &format!("signers {index}")));
        let signers = payments::signers(self.source, reader, named.transpose()?)?;
        Ok(Reader { nodes, mode, verify, signers })
    }

    fn expect(
        &self,
        index: usize,
        table: &Spanned<file::Expect>,
        loads: &[Load],
    ) -> Result<Expect, Mistake> {
        let file::Expect { metric, load, nodes, from, until, min, max } = table.get_ref();
        if min.is_none() && max.is_none() {
            return Err(self.source.at(table, "expected `min` or `max` in this table"));
        }
        if metric.counts_changes()
            && (load.is_some() || nodes.is_some() || from.is_some() || until.is_some())
        {
            let expected =
                format!("expected only `min` and `max` for {metric}, which is of the whole run");
            return Err(self.source.at(table, expected));
        }
        if let Some(name) = load {
            if metric.is_per_node() {
                let expected = format!("expected `nodes` to narrow {metric}, a node metric");
                return Err(self.source.at(name, expected));
            }
            let names: Vec<_> = loads.iter().map(|load| load.name.as_str()).collect();
            if !names.contains(&name.get_ref().as_str()) {
                let expected = format!("expected one of the loads {}", names.join(", "));
                return Err(self.source.at(name, expected));
            }
        }
        if let Some(nodes) = nodes.as_ref().filter(|_| !metric.is_per_node()) {
            let expected = format!("expected `load` to narrow {metric}, a client metric");
            return Err(self.source.at(nodes, expected));
        }
        let listed = self.nodes(nodes, &format!("expect {index}"))?;
        let (from, until) = self.window(from, until, self.length + self.settle)?;
        Ok(Expect {
            metric: *metric,
            load: load.as_ref().map(|name| name.get_ref().clone()),
            nodes: nodes.is_some().then_some(listed),
            from,
            until,
            min: *min,
            max: *max,
        })
    }
}
