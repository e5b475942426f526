//! `GET /v1/log`, which answers with one page of the log.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::{RawQuery, State};
use axum::{Extension, Json};
use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use serde::Serialize;
use tidelog_client::Select;
use tidelog_core::{Disclosure, Position, Slot};
use tokio::time::Instant;

use super::listener::{Permit, require};
use super::parameters::Parameters;
use super::room::{check_room, wait_for_room};
use super::shared::Shared;
use crate::Refusal;
use crate::reads::{self, Page, Start, Wanted};
use crate::rights::Right;

/// The most that a read may ask to wait for an entry.
const LONGEST_WAIT: Duration = Duration::from_secs(60);
const DEFAULT_LIMIT: u64 = 1000;

#[derive(Serialize)]
struct Entry {
    slot: Slot,
    index: u32,
    #[serde(skip_serializing_if = "Option::is_none")]
    time: Option<String>,
    data: String,
    topics: Vec<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    payer: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    account: Option<u16>,
    #[serde(skip_serializing_if = "Option::is_none")]
    key: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    not_after: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    disclosure: Option<Disclosure>,
}

#[derive(Serialize)]
struct Unreadable {
    #[serde(flatten)]
    position: Position,
    #[serde(skip_serializing_if = "Option::is_none")]
    time: Option<String>,
    payer: Option<String>,
    account: Option<u16>,
    topics: Vec<String>,
    reason: Option<&'static str>,
}

#[derive(Serialize)]
pub struct Entries {
    entries: Vec<Entry>,
    unreadable: Vec<Unreadable>,
    next: Slot,
    retrieved: Slot,
    current: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    discarded: Option<Slot>,
    #[serde(skip_serializing_if = "Option::is_none")]
    tail: Option<String>,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    no_view_keys: bool,
}

pub async fn read(
    State(shared): State<Arc<Shared>>,
    Extension(permit): Extension<Permit>,
    RawQuery(query): RawQuery,
) -> Result<Json<Entries>, Refusal> {
    require(&permit, Right::Read)?;
    let query = Parameters::new(
        query,
        &[
            "from",
            "limit",
            "topic",
            "current",
            "since",
            "until",
            "unsigned",
            "payer",
            "wait",
            "discarded",
            "tail",
        ],
    )?;
    let limit = query.one("limit")?.unwrap_or(DEFAULT_LIMIT).max(1);
    // Gains a read that cannot be stale. Off because it takes about as long as saving, and a slow validator
    // refuses it: 323 of 323 were answered in steady-16, and 7 of 16 in third-slow-16. Its latency was not
    // measured. Turn it on to conclude that something is not in the log. See
    // journal/decisions/reading/read-barriers.md.
    let must_be_current = query.one("current")?.unwrap_or(false);
    let wait = query.one::<humantime::Duration>("wait")?.map_or(Duration::ZERO, Into::into);
    if wait > LONGEST_WAIT {
        return Err(Refusal::Invalid(format!("parameter `wait`: give at most {LONGEST_WAIT:?}")));
    }
    let (start, wait_until) = (query.one("from")?.unwrap_or(Start::Oldest), Instant::now() + wait);
    let select = Select {
        since: query.time("since")?,
        until: query.time("until")?,
        topic: query.one::<String>("topic")?.map(Into::into),
        current: must_be_current,
        unsigned: query.one("unsigned")?.unwrap_or(false),
        ..Select::default()
    };
    let wanted =
        Wanted { select, payer: query.one("payer")?, discarded: query.one("discarded")?.map(Slot) };
    wait_for_room(&permit).await?;
    let _place = permit.role().begin_read()?;
    let reads = shared.reads_of(&permit);
    let wanted = reads.locate(wanted, start).await?;
    reads.update_prefix(&wanted, limit).await;
    // It is kept also if the read fails or the application hangs up, or no retry would get further.
    let cursor = reads.resume(wanted, limit)?;
    let mut cursor = scopeguard::guard(cursor, |it| reads.keep(it));
    reads.compare(&mut cursor, &query.one::<String>("tail")?.unwrap_or_default()).await?;
    let Page { entries, unreadable, next, retrieved, current, discarded, tail } = loop {
        cursor.fill(limit, must_be_current, wait_until).await?;
        if cursor.is_crowded() { check_room(&permit) } else { wait_for_room(&permit).await }?;
        if let Some(page) = cursor.page(limit)? {
            break page;
        }
    };
    let no_view_keys = !unreadable.is_empty() && reads.client().view_keys().is_shut_out();
    shared.metrics.entries_read.inc_by(entries.len() as u64);
    let entries = reads::with_times(&entries).map(|(entry, time)| {
        let (payer, key) = reads::payer_and_key(entry).unzip();
        let (data, topics) = (STANDARD.encode(entry.data()), reads::topics(entry));
        Entry {
            slot: entry.position.slot,
            index: entry.position.index,
            time,
            data,
            topics,
            payer,
            account: entry.account().map(|it| it.0),
            key,
            not_after: entry.not_after().map(|it| it.to_string()),
            disclosure: entry.disclosure(),
        }
    });
    let unreadable = reads::with_times(&unreadable).map(|(it, time)| Unreadable {
        position: it.position,
        time,
        payer: it.payer().map(String::from),
        account: it.account().map(|it| it.0),
        topics: reads::topics(it),
        reason: it.reason().map(|it| it.name()),
    });
    let unreadable = unreadable.collect();
    Ok(Json(Entries {
        entries: entries.collect(),
        unreadable,
        next: next.slot,
        retrieved,
        current,
        discarded,
        tail,
        no_view_keys,
    }))
}
