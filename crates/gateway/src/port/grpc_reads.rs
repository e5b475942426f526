//! The gRPC method `Read`, which streams pages of the log.

use std::collections::VecDeque;
use std::sync::Arc;

use axum::Extension;
use axum::body::Body;
use axum::extract::State;
use axum::response::Response;
use bytes::Bytes;
use tidelog_client::Select;
use tidelog_core::{Slot, Timestamp};
use tidelog_listener::Charge;
use tidelog_listener::grpc::{encode, only_message, respond_encoded};

use super::failed::Failed;
use super::listener::{Permit, require};
use super::shared::Shared;
use crate::budget::{Outlet, wait_or_pause};
use crate::reads::{self, Cursor, Page, Start, Wanted};
use crate::rights::Right;
use crate::{Refusal, api};

/// The entries of one page. gRPC's libraries take messages of up to 4 MiB by default.
pub const PAGE_BYTES: usize = tidelog_chain::GRPC_PAGE_BYTES;

pub fn time(name: &str, text: &str) -> Result<Timestamp, Refusal> {
    text.parse().map_err(|why| Refusal::Invalid(format!("`{name}`: {why}")))
}

pub async fn read(
    State(shared): State<Arc<Shared>>,
    Extension(permit): Extension<Permit>,
    body: Body,
) -> Result<Response, Failed> {
    require(&permit, Right::Read)?;
    let api::ReadRequest {
        from,
        limit,
        topic,
        follow,
        current,
        parts,
        from_index,
        unsigned,
        since,
        until,
        payer,
        start,
        discarded,
        tail,
    } = only_message(permit.messages(body)).await?;
    let topic = (!topic.is_empty()).then(|| topic.into());
    let time = |name, text: String| (!text.is_empty()).then(|| time(name, &text)).transpose();
    let (since, until) = (time("since", since)?, time("until", until)?);
    let start = match (api::Start::try_from(start), from, from_index) {
        (Ok(api::Start::Unspecified), ..) => Start::At(Slot(from)),
        (Ok(api::Start::Oldest), 0, 0) => Start::Oldest,
        (Ok(api::Start::Latest), 0, 0) => Start::Latest,
        _ => return Err(Refusal::Invalid("give either `from` or a known `start`".into()).into()),
    };
    let _place = permit.role().begin_read()?;
    let select = Select { since, until, topic, follow, current, unsigned, ..Select::default() };
    let wanted = Wanted {
        select,
        payer: (!payer.is_empty()).then_some(payer),
        discarded: discarded.map(Slot),
    };
    let reads = shared.reads_of(&permit);
    let mut cursor = reads.open(reads.locate(wanted, start).await?, from_index)?;
    reads.compare(&mut cursor, &tail).await?;
    let remaining = if limit == 0 { u64::MAX } else { limit };
    let read = Read {
        cursor,
        remaining,
        takes_parts: parts,
        follows: follow,
        has_prefix: false,
        end: None,
        unsent: VecDeque::new(),
        shared,
        permit,
        _place,
    };
    Ok(respond_encoded(Outlet::stream(|pages| read.send_all(pages))))
}

struct Read {
    cursor: Cursor,
    remaining: u64,
    takes_parts: bool,
    follows: bool,
    /// Whether a source has named its prefix to the cursor, since that has last begun to read.
    has_prefix: bool,
    /// Where it would have ended when it was first paused. A slow read could otherwise chase the log for ever.
    end: Option<Slot>,
    /// Encoded pages. The application may be slow to take them, and as entries they could take ten times as much.
    unsent: VecDeque<(Bytes, Charge)>,
    shared: Arc<Shared>,
    permit: Permit,
    _place: Charge,
}

impl Read {
    async fn send_all(mut self, pages: Outlet) -> Result<(), Refusal> {
        let answers = self.permit.answers().clone();
        while self.wants_more() && !self.end.is_some_and(|end| self.cursor.has_reached(end)) {
            self.wait_for_application(pages.ready()).await;
            drop(self.wait_for_application(answers.charge(0)).await);
            if self.cursor.advance().await? {
                self.encode_all()?;
            } else if self.cursor.review()? {
                self.has_prefix = false;
            } else {
                break;
            }
            while let Some(page) = self.unsent.pop_front() {
                self.wait_for_application(pages.ready()).await;
                self.cursor.check_delivered()?;
                pages.send(page).await;
            }
        }
        self.cursor.conclude().await
    }

    async fn wait_for_application<T>(&mut self, wait: impl Future<Output = T>) -> T {
        let pause = || {
            let prefix = self.cursor.pause();
            self.end = self.end.or((self.has_prefix && !self.follows).then_some(prefix));
        };
        wait_or_pause(wait, pause).await
    }

    fn wants_more(&self) -> bool {
        self.remaining > 0 || self.cursor.is_inside_batch()
    }

    /// Makes pages of what the cursor has read: at least one, unless that has to be read again.
    fn encode_all(&mut self) -> Result<(), Refusal> {
        loop {
            let page =
                self.cursor.page_within(self.remaining.max(1), PAGE_BYTES, self.takes_parts)?;
            self.has_prefix = page.is_some();
            let Some(page) = page else { return Ok(()) };
            let page = encode(&self.convert(page));
            let charge = self.permit.answers().overdraw(page.len());
            self.unsent.push_back((page, charge));
            if !(self.cursor.has_advanced() && self.wants_more()) {
                return Ok(());
            }
        }
    }

    fn convert(&mut self, page: Page) -> api::Page {
        let Page { entries, unreadable, next, retrieved, current, tail, .. } = page;
        self.remaining = self.remaining.saturating_sub((entries.len() + unreadable.len()) as u64);
        self.shared.metrics.entries_read.inc_by(entries.len() as u64);
        let entries = reads::with_times(&entries).map(|(entry, time)| {
            let (payer, key) = reads::payer_and_key(entry).unwrap_or_default();
            let (slot, index) = (entry.position.slot.0, entry.position.index);
            api::Entry {
                slot,
                index,
                data: entry.data(),
                topics: reads::topics(entry),
                payer,
                key,
                time: time.unwrap_or_default(),
                account: entry.account().map(|it| it.0.into()),
                not_after: entry.not_after().map(|it| it.to_string()).unwrap_or_default(),
                disclosure: entry.disclosure().map(|it| it.to_string()).unwrap_or_default(),
            }
        });
        let unreadable = reads::with_times(&unreadable).map(|(it, time)| api::Unreadable {
            slot: it.position.slot.0,
            index: it.position.index,
            time: time.unwrap_or_default(),
            payer: it.payer().unwrap_or_default().into(),
            account: it.account().map_or(0, |it| it.0.into()),
            topics: reads::topics(it),
            reason: it.reason().map_or("", |it| it.name()).into(),
        });
        api::Page {
            entries: entries.collect(),
            unreadable: unreadable.collect(),
            next: next.slot.0,
            next_index: next.index,
            retrieved: retrieved.0,
            current,
            tail: tail.unwrap_or_default(),
        }
    }
}
