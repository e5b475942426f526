//! The table that `tidelog status` prints for people.

use std::sync::Arc;

use indicatif::DecimalBytes;
use tidelog_client::{Membership, State, Status};
use tidelog_core::{Charter, Cluster, Node, ValidatorId};

const HEADINGS: [&str; 12] = [
    "NODE",
    "NAME",
    "STATE",
    "ORDERED",
    "RETRIEVED",
    "LAG",
    "UP",
    "DOWN",
    "PEERS",
    "QUOTA",
    "DISK",
    "NOTE",
];

type Cells = [String; HEADINGS.len()];

/// What is known of one validator or mirror.
#[derive(Clone)]
pub struct Row {
    /// A validator's seat, or a mirror's node id.
    pub id: ValidatorId,
    pub is_mirror: bool,
    pub node: Node,
    /// Its own account, or why there is none.
    pub status: Result<Status, String>,
    /// The validator that passed the status on, unless it came directly.
    pub heard_by: Option<ValidatorId>,
    /// How much of its quota the others see its lane use.
    pub quota_percent: Option<u32>,
}

/// Why a row has no status, if that says nothing of its node.
pub const NOT_ASKED: &str = "it was not asked";

impl Row {
    fn is_unknown(&self) -> bool {
        self.status.as_ref().is_err_and(|why| why == NOT_ASKED)
    }

    /// Its state if it has no status.
    pub fn silence(&self) -> &'static str {
        if self.is_unknown() { "unknown" } else { "unreachable" }
    }
}

/// It ends with a warning if fewer than `agree` of the rows are those of mirrors that keep up.
pub fn table(rows: &[Row], cluster: &Cluster, agree: Option<usize>) -> String {
    let charters = cluster.charters();
    let mut all = vec![HEADINGS.map(String::from)];
    all.extend(rows.iter().map(|row| cells(row, &charters, cluster.epoch())));
    let width = |column: usize| all.iter().map(|row| row[column].len()).max().unwrap_or(0);
    let widths: [usize; HEADINGS.len()] = std::array::from_fn(width);
    let line = |row: &Cells| {
        let cells = row.iter().zip(widths).map(|(cell, width)| format!("{cell:width$}  "));
        cells.collect::<String>().trim_end().to_owned()
    };
    let witness = rows.iter().find_map(|row| row.heard_by);
    let is_mirror = rows.iter().any(|row| Some(row.id) == witness && row.is_mirror);
    let role = if is_mirror { "mirror" } else { "validator" };
    let footnote = witness.map(|witness| format!("* as {role} {witness} last heard from it"));
    let is_ready = |row: &&Row| {
        row.is_mirror && row.status.as_ref().is_ok_and(|it| it.is_ready_mirror() && !it.shard)
    };
    let ready = rows.iter().filter(is_ready).count();
    let warning = agree.filter(|agree| ready < *agree).map(|agree| {
        format!("Reads by topic need {agree} mirrors, and only {ready} can be seen to keep up.")
    });
    all.iter().map(line).chain(footnote).chain(warning).collect::<Vec<_>>().join("\n")
}

fn cells(row: &Row, charters: &[Arc<Charter>], epoch: u64) -> Cells {
    let mbps = |bits: u64| format!("{:.1} Mbps", bits as f64 / 1e6);
    let number = if row.is_mirror { row.node.id.0 } else { row.id.0 };
    let id = format!("{number}{}", if row.heard_by.is_some() { "*" } else { "" });
    let (name, note) = (row.node.operator.name.clone(), notes(row, charters, epoch).join("; "));
    let quota = row.quota_percent.map_or("-".into(), |percent| format!("{percent}%"));
    let Ok(status) = &row.status else {
        let [ordered, retrieved, lag, up, down, peers, disk] = ["-"; 7].map(String::from);
        return [
            id,
            name,
            row.silence().into(),
            ordered,
            retrieved,
            lag,
            up,
            down,
            peers,
            quota,
            disk,
            note,
        ];
    };
    let disk = [
        status.chunk_store_bytes,
        status.whole_log_bytes,
        status.block_bytes,
        status.archive_bytes,
    ];
    let if_reading = |cell| if status.vote_only { "-".into() } else { cell };
    [
        id,
        name,
        match status.membership() {
            Membership::Member if status.state() == State::Voting && status.chunk_store_full => {
                "full".into()
            }
            Membership::Member if status.shard && status.state().is_at_work() => "shard".into(),
            Membership::Member => status.state().name().into(),
            other => other.name().into(),
        },
        status.ordered.to_string(),
        if_reading(status.retrieved.to_string()),
        if_reading(format!("{:.1} s", status.lag_ms as f64 / 1e3)),
        mbps(status.up_bits_per_s),
        mbps(status.down_bits_per_s),
        status.peers.to_string(),
        quota,
        DecimalBytes(disk.into_iter().fold(0, u64::saturating_add)).to_string(),
        note,
    ]
}

fn notes(row: &Row, charters: &[Arc<Charter>], epoch: u64) -> Vec<String> {
    let mut notes = match &row.status {
        Ok(status) => own_notes(status, charters, epoch),
        Err(why) => vec![shortened(why)],
    };
    let is_at_quota = row.quota_percent.is_some_and(Status::is_at_quota);
    notes.extend(is_at_quota.then(|| "its lane is at its quota".into()));
    let is_troubled = |it: &Status| {
        !it.state().is_at_work()
            || it.chunk_store_full
            || it.clock_in_doubt
            || it.is_lagging_mirror()
            || it.keys_used_twice.contains(&row.id.0.into())
    };
    if !row.node.operator.contact.is_empty()
        && (is_at_quota || row.status.as_ref().map_or(!row.is_unknown(), is_troubled))
    {
        notes.push(format!("call {}", row.node.operator.contact));
    }
    notes
}

fn own_notes(status: &Status, charters: &[Arc<Charter>], epoch: u64) -> Vec<String> {
    let Status { detail, accused, keys_used_twice, unrestored_slots, stalled_ms, .. } = status;
    // A node that has missed a handover means the holders of its own epoch.
    let seats = charters.get(status.epoch as usize).map_or(&[][..], |it| &it.terms().seats);
    let name = |seat: &u32| {
        let holder = seats.get(*seat as usize);
        holder.map_or_else(|| format!("seat {seat}"), |it| it.node.operator.name.clone())
    };
    let names = |seats: &[u32]| shortened(&Vec::from_iter(seats.iter().map(name)).join(", "));
    let notes = [
        status.vote_only.then(|| "vote-only".into()),
        (status.epoch != epoch).then(|| format!("it is in epoch {}", status.epoch)),
        status.lacks_coin_share.then(|| {
            "it has no share of the coin, so it counts among the f when leaders fail".into()
        }),
        // Only a node's own status has a `detail`, which then says this at length.
        (status.clock_in_doubt && detail.is_empty())
            .then(|| "it doubts its clock: see `tidelog clock confirm`".into()),
        status.catching_up.then(|| "catching up".into()),
        (status.first_slot > 0).then(|| format!("its log begins at slot {}", status.first_slot)),
        (!keys_used_twice.is_empty())
            .then(|| format!("two processes use the key of {}", names(keys_used_twice))),
        status.disk_was_old.then(|| "its key has made promises that its disk did not know".into()),
        (!detail.is_empty()).then(|| shortened(detail)),
        status.is_stalled().then(|| format!("no progress for {} s", stalled_ms / 1000)),
        (*unrestored_slots > 0).then(|| match status.first_pass {
            true => "first pass since its start, for anything to restore".into(),
            false => format!("{unrestored_slots} slots of chunks to restore"),
        }),
        (!accused.is_empty()).then(|| format!("holds proof against {}", names(accused))),
    ];
    notes.into_iter().flatten().collect()
}

/// The library has made a validator's text harmless. It must not flood the table either.
pub fn shortened(text: &str) -> String {
    text.chars().take(300).collect()
}
