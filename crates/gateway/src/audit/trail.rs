//! What the lines of one request say.

use std::io::{self, Write};

use axum::http::StatusCode;
use futures::FutureExt;
use futures::future::BoxFuture;
use serde::Serialize;
use serde_json::ser::{Formatter, Serializer};
use tidelog_client::MAX_KEY_BYTES;
use tidelog_core::{Digest, Position};
use tidelog_listener::Caller;

use super::file::{AuditLog, now};
use crate::Refusal;
use crate::payments::{Outcome, Reason, Reply, Status};

/// About the length of a payment's line.
const LINE_BYTES: usize = 256;

/// What an application has asked for.
#[derive(Clone, Default, Serialize)]
pub struct Subject {
    action: &'static str,
    #[serde(skip_serializing_if = "Option::is_none")]
    path: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    key: Option<String>,
    /// The SHA-256 of a payment's data.
    #[serde(skip_serializing_if = "Option::is_none")]
    hash: Option<Digest>,
    /// The failed logins before this one that have no line.
    #[serde(skip_serializing_if = "Option::is_none")]
    omitted: Option<u64>,
}

impl Subject {
    pub fn payment(key: &str, data: &[u8]) -> Self {
        let (key, hash) = (Some(shortened(key)), Some(Digest::of(data)));
        Self { action: "pay", key, hash, ..Self::default() }
    }

    /// A payment whose key cannot be read, or all that a stream has left unanswered.
    pub fn keyless_payment() -> Self {
        Self { action: "pay", ..Self::default() }
    }

    pub fn cancellation(key: &str) -> Self {
        Self { action: "cancel", key: Some(shortened(key)), ..Self::default() }
    }

    /// A request that was refused before it had named a key.
    pub fn request(path: &str) -> Self {
        Self { action: "request", path: Some(shortened(path)), ..Self::default() }
    }

    pub fn login(path: &str, omitted: u64) -> Self {
        Self { action: "login", omitted: (omitted > 0).then_some(omitted), ..Self::request(path) }
    }
}

/// Every valid key stays whole.
fn shortened(text: &str) -> String {
    text[..text.floor_char_boundary(MAX_KEY_BYTES)].into()
}

/// What the gateway has made of it.
#[derive(Clone, Copy, Default, Serialize)]
pub struct Fate {
    outcome: &'static str,
    #[serde(flatten)]
    position: Option<Position>,
    #[serde(skip_serializing_if = "Option::is_none")]
    reason: Option<Reason>,
    /// That of a refusal in HTTP, also if the request came by gRPC.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub status: Option<u16>,
}

impl Fate {
    pub fn refused(status: StatusCode) -> Self {
        // An earlier attempt, or this one, may be paid all the same.
        let is_open =
            [StatusCode::SERVICE_UNAVAILABLE, StatusCode::GATEWAY_TIMEOUT].contains(&status);
        let outcome = if is_open { "unanswered" } else { "refused" };
        Self { outcome, status: Some(status.as_u16()), ..Self::default() }
    }

    pub fn of_status(status: &Status) -> Self {
        match status {
            Status::Pending => Self { outcome: "pending", ..Self::default() },
            Status::Saved(receipt) => Self::saved(receipt.position()),
            Status::Cancelled(reason, _) => Self::cancelled(*reason),
        }
    }

    pub fn of_reply(reply: &Reply) -> Self {
        match reply {
            Ok(Outcome::Recorded(record)) => {
                Reason::of(record.verdict).map_or(Self::saved(record.position), Self::cancelled)
            }
            Ok(Outcome::SavedEarlier(position)) => Self::saved(*position),
            Ok(Outcome::CancelledEarlier) => Self::cancelled(Reason::Cancellation),
            Err(refusal) => Self::refused(refusal.status()),
        }
    }

    fn saved(position: Position) -> Self {
        Self { outcome: "saved", position: Some(position), ..Self::default() }
    }

    fn cancelled(reason: Reason) -> Self {
        Self { outcome: "cancelled", reason: Some(reason), ..Self::default() }
    }
}

#[derive(Serialize)]
struct Line<'a> {
    time: &'a str,
    application: Option<&'a str>,
    address: &'a str,
    #[serde(flatten)]
    subject: &'a Subject,
    #[serde(flatten)]
    fate: Fate,
}

/// Records the requests of one caller, if the gateway has an audit log.
#[derive(Clone)]
pub struct Trail {
    pub log: Option<AuditLog>,
    pub caller: Caller,
}

impl Trail {
    /// What `make` gives, unless nothing is recorded.
    pub fn subject(&self, make: impl FnOnce() -> Subject) -> Option<Subject> {
        self.log.is_some().then(make)
    }

    /// Must succeed before any of `subjects` is given to the driver.
    pub fn receive<'a>(
        &self,
        subjects: impl IntoIterator<Item = &'a Subject>,
    ) -> BoxFuture<'_, Result<(), Refusal>> {
        let received = Fate { outcome: "received", ..Fate::default() };
        self.append(self.lines(subjects.into_iter().map(|it| (it, received))), true).boxed()
    }

    /// Must succeed before the application is told of these fates.
    pub fn conclude<'a>(
        &self,
        fates: impl IntoIterator<Item = (&'a Subject, Fate)>,
    ) -> BoxFuture<'_, Result<(), Refusal>> {
        self.append(self.lines(fates.into_iter()), false).boxed()
    }

    async fn append(&self, lines: Vec<u8>, must_sync: bool) -> Result<(), Refusal> {
        let Some(log) = self.log.as_ref().filter(|_| !lines.is_empty()) else { return Ok(()) };
        log.append(lines, must_sync).await
    }

    fn lines<'a>(&self, fates: impl Iterator<Item = (&'a Subject, Fate)>) -> Vec<u8> {
        if self.log.is_none() {
            return Vec::new();
        }
        let (time, address) = (&now(), &self.caller.address.to_string());
        let mut text = Vec::with_capacity(fates.size_hint().1.unwrap_or(0) * LINE_BYTES);
        for (subject, fate) in fates {
            let line =
                Line { time, application: self.caller.name.as_deref(), address, subject, fate };
            line.serialize(&mut Serializer::with_formatter(&mut text, Harmless))
                .expect("it is JSON");
            text.push(b'\n');
        }
        text
    }
}

/// Also escapes what JSON allows as it is, though it ends a line, commands a terminal, or turns the
/// direction of what follows.
struct Harmless;

impl Formatter for Harmless {
    fn write_string_fragment<W: Write + ?Sized>(
        &mut self,
        out: &mut W,
        text: &str,
    ) -> io::Result<()> {
        if text.is_ascii() && !text.contains('\x7f') {
            return out.write_all(text.as_bytes());
        }
        text.chars().try_for_each(|it| match it {
            '\x7f'..='\u{9f}' | '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}' => {
                write!(out, "\\u{:04x}", u32::from(it))
            }
            _ => write!(out, "{it}"),
        })
    }
}
