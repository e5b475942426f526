//! What the lines of one request say.

use std::borrow::Borrow;
use std::io::{self, Write};
use std::time::SystemTime;

use axum::http::StatusCode;
use serde::Serialize;
use serde_json::ser::{Formatter, Serializer};
use tidelog_client::MAX_KEY_BYTES;
use tidelog_core::{Digest, Position};
use tidelog_listener::Caller;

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
    /// The same caller's refusals before this one that have no line.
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

    pub fn login(path: &str) -> Self {
        Self { action: "login", ..Self::request(path) }
    }

    /// The same, if so many refusals before it are `omitted`.
    pub(super) fn after(&self, omitted: Option<u64>) -> Self {
        Self { omitted, ..self.clone() }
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
    pub(super) fn received() -> Self {
        Self { outcome: "received", ..Self::default() }
    }

    /// That of a request whose application has hung up, or whose gateway stops.
    pub(super) fn abandoned() -> Self {
        Self { outcome: "unanswered", ..Self::default() }
    }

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

/// The lines that tell of these `fates` of the requests of `caller`.
pub fn lines(
    caller: &Caller,
    fates: impl Iterator<Item = (impl Borrow<Subject>, Fate)>,
) -> Vec<u8> {
    let (time, address) = (&now(), &caller.address.to_string());
    let mut text = Vec::with_capacity(fates.size_hint().1.unwrap_or(0) * LINE_BYTES);
    for (subject, fate) in fates {
        let subject = subject.borrow();
        let line = Line { time, application: caller.name.as_deref(), address, subject, fate };
        line.serialize(&mut Serializer::with_formatter(&mut text, Harmless)).expect("it is JSON");
        text.push(b'\n');
    }
    text
}

/// The present time, as a line has it.
pub fn now() -> String {
    humantime::format_rfc3339_millis(SystemTime::now()).to_string()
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
