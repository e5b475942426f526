//! Settings that parse, but can never work. Each check gives the first problem and its remedy.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::path::{self, Component, Path, PathBuf};

use tidelog_core::{Cluster, Node, NodeId, Thresholds, ValidatorId, Verifier};
use tidelog_protocol::Tuning;
use tidelog_store::Settings;

use super::{Archive, Limits, Listen, NodeFile, Witness};

/// Smaller stores could not hold one batch of the largest size beside what is being deleted.
const LEAST_BUDGET_MB: u64 = 16;
/// Ten petabytes. A larger figure was meant in bytes.
const MOST_BUDGET_MB: u64 = 10_000_000_000;
/// A timer of zero fires without pause, and one of minutes looks like a halt.
const TIMERS_MS: RangeInclusive<u32> = 1..=60_000;

type Checked = Result<(), (String, String)>;

fn wrong(problem: impl Into<String>, remedy: impl Into<String>) -> Checked {
    Err((problem.into(), remedy.into()))
}

/// All that `node.toml` shows by itself.
pub(super) fn settings(file: &NodeFile) -> Checked {
    listen(file.listen)?;
    limits(file.limits)?;
    archive(&file.archive)?;
    witness(file)?;
    timers(file.ordering)?;
    file.port.check(file.listen.clients)
}

/// What only a validator's file can get wrong.
pub(super) fn validator_settings(file: &NodeFile) -> Checked {
    if file.vote_only == Some(true) && file.limits.whole_log_mb.is_none() {
        return wrong(
            "`vote_only` is set, and `limits.whole_log_mb` is not",
            "set that too, say to 1024: after a lost disk it may have to download the log, and \
             the budget thins what it downloads",
        );
    }
    Ok(())
}

/// A mirror has no vote, so the settings about votes would mislead.
pub(super) fn mirror_settings(file: &NodeFile) -> Checked {
    let set = [
        ("vote_only", file.vote_only == Some(true)),
        ("witness", file.witness != Witness::default()),
        ("ordering", file.ordering != Tuning::default()),
    ];
    match set.into_iter().find(|(_, is_set)| *is_set) {
        Some((key, _)) => wrong(
            format!("`{key}` is set, but `key` names a mirror's key"),
            "take it out: a mirror does not vote",
        ),
        None => Ok(()),
    }
}

fn listen(Listen { peers, clients }: Listen) -> Checked {
    if peers.port() == 0 {
        return wrong("`listen.peers` has port 0", "give it the port that its peers dial");
    }
    let wildcard = peers.ip().is_unspecified() || clients.ip().is_unspecified();
    if peers.port() == clients.port() && (wildcard || peers.ip() == clients.ip()) {
        let problem = "`listen.peers` and `listen.clients` are the same port";
        return wrong(problem, "give each a port of its own");
    }
    Ok(())
}

fn limits(limits: Limits) -> Checked {
    let budgets = [
        ("chunk_store_mb", Some(limits.chunk_store_mb), LEAST_BUDGET_MB),
        ("whole_log_mb", limits.whole_log_mb, LEAST_BUDGET_MB),
        ("blocks_mb", limits.blocks_mb, 1),
    ];
    for (key, budget, least) in budgets {
        if let Some(mb) = budget.filter(|mb| *mb < least) {
            let remedy = format!("make it at least {least}, or leave it out");
            return wrong(format!("`limits.{key}` is only {mb}"), remedy);
        }
        if let Some(mb) = budget.filter(|mb| *mb >= MOST_BUDGET_MB) {
            let problem = format!("`limits.{key}` is {mb}, which no disk holds");
            return wrong(problem, "give it in megabytes, or leave it out");
        }
    }
    Ok(())
}

fn archive(Archive { bucket, options, .. }: &Archive) -> Checked {
    match bucket {
        None if !options.is_empty() => wrong(
            "`archive.options` are given, but no `archive.bucket`",
            "name the bucket, or take the options out to use a local folder",
        ),
        Some(url) if !has_bucket_name(url) => wrong(
            "`archive.bucket` is not an S3 address",
            "write it as \"s3://bucket/prefix\", or leave it out for a local folder",
        ),
        _ => options.get("endpoint").map_or(Ok(()), |url| endpoint(url)),
    }
}

fn has_bucket_name(url: &str) -> bool {
    url.strip_prefix("s3://").is_some_and(|rest| {
        let name = rest.split('/').next().unwrap_or_default();
        !name.is_empty() && name.chars().all(|it| it.is_ascii_alphanumeric() || "-._".contains(it))
    })
}

/// This goes by the folder's name alone. To look at it could take for ever, on a mount whose server is gone.
fn witness(file: &NodeFile) -> Checked {
    if let Some(bucket) = &file.witness.bucket {
        if file.witness.folder.is_some() {
            return wrong("`witness.bucket` and `witness.folder` are both set", "keep one of them");
        }
        let is_same = |it: &String| it.trim_end_matches('/') == bucket.trim_end_matches('/');
        if !has_bucket_name(bucket) || file.archive.bucket.as_ref().is_none_or(is_same) {
            let remedy = "write it as \"s3://bucket/prefix\", and name another in `archive.bucket`";
            return wrong("`witness.bucket` is no second place on the archive's server", remedy);
        }
    }
    let Some(folder) = file.witness.folder.as_deref().map(normalized) else { return Ok(()) };
    if folder.starts_with(normalized(&file.data))
        || file.data.canonicalize().is_ok_and(|data| folder.starts_with(data))
    {
        let remedy = "name a folder on another disk, which no backup of this one includes";
        return wrong("`witness.folder` is inside the data folder", remedy);
    }
    Ok(())
}

/// The absolute form of `path` without `..`, as if it had no links.
fn normalized(path: &Path) -> PathBuf {
    let mut normal = PathBuf::new();
    for part in path::absolute(path).as_deref().unwrap_or(path).components() {
        match part {
            Component::ParentDir => _ = normal.pop(),
            _ => normal.push(part),
        }
    }
    normal
}

fn endpoint(url: &str) -> Checked {
    let uri = url.parse::<axum::http::Uri>();
    if !uri.is_ok_and(|uri| matches!(uri.scheme_str(), Some("http" | "https"))) {
        return wrong("`archive.options.endpoint` is no URL", "write it as \"https://host:port\"");
    }
    Ok(())
}

fn timers(Tuning { batch_interval_ms, block_interval_ms, view_timeout_ms, .. }: Tuning) -> Checked {
    let timers = [
        ("batch_interval_ms", batch_interval_ms),
        ("block_interval_ms", block_interval_ms),
        ("view_timeout_ms", view_timeout_ms),
    ];
    for (key, timer) in timers {
        if let Some(ms) = timer.filter(|ms| !TIMERS_MS.contains(ms)) {
            let (least, most) = TIMERS_MS.into_inner();
            let remedy = format!("make it {least} to {most}, or leave it out");
            return wrong(format!("`ordering.{key}` is {ms}"), remedy);
        }
    }
    Ok(())
}

/// One port cannot answer for two of the validators that `me` dials.
pub(super) fn addresses(cluster: &Cluster, me: NodeId) -> Checked {
    let all = cluster.validators();
    let mut seen = BTreeMap::new();
    for Node { id, addresses, .. } in all.iter().filter(|it| it.id > me) {
        let remedy = "correct it here, or under `[dial]` in node.toml if it is set there";
        if let Some(earlier) = seen.insert(&addresses.peer, id) {
            return wrong(format!("validators {earlier} and {id} have the same `peer`"), remedy);
        }
        if addresses.are_one_port() {
            return wrong(format!("`peer` and `client` of validator {id} are one port"), remedy);
        }
    }
    Ok(())
}

/// Refuses a chunk store that is too small for the quotas of `cluster` at this `size`. Liars could fill it, and so halt the log.
pub fn chunk_budget(file: &NodeFile, cluster: &Cluster, size: Thresholds) -> Checked {
    let (given, committee) = (file.limits.chunk_store_mb, &cluster.committee);
    let usual = Settings::new(committee.id(), ValidatorId(0), size);
    let settings = Settings { chunk_budget: given.saturating_mul(1_000_000), ..usual };
    let quota = committee.rules().largest_quota();
    if settings.has_room_for(quota) {
        return Ok(());
    }
    let problem = format!(
        "`limits.chunk_store_mb` is only {given}, which cannot hold the unordered chunks of all lanes"
    );
    let remedy = format!(
        "make it at least {}, or agree on a lower `unordered_bytes` in the cluster file",
        settings.least_chunk_budget(quota).div_ceil(1_000_000)
    );
    Err((problem, remedy))
}
