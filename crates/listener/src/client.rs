//! A client on the access list, and how much it may tie up.
//!
//! Each client has its own budget of everything that takes memory, so a port's total is bounded by
//! its list, and no client can crowd out another.

use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::http::{Extensions, HeaderMap, Request};
use parking_lot::Mutex;
use tidelog_core::{Digest, MemberKey};
use tokio::time::timeout;

use crate::budget::{Budget, Charge};
use crate::error::Denial;
use crate::holding::Holding;
use crate::messages::{Messages, NO_ROOM};

/// The size of each of a client's budgets: for unread input, for messages, and for answers.
const BYTES: usize = 64 << 20;
/// Room for waiting HTTP/2 frames on all its connections together, which is about 16 MB.
const FRAMES: usize = 64 << 10;
/// The reserve of open requests that have priority.
const RESERVED_REQUESTS: usize = 32;
/// On an open port all callers are one client, whose budgets are this many times as large.
pub const OPEN_SHARES: usize = 4;

/// How a client is recognised.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Credential {
    /// The hash of a bearer token. The time that it takes to look that up tells nothing about the token.
    Token(Digest),
    /// The hash of a TLS certificate in DER.
    Certificate(Digest),
    /// A key of the charter, which a caller proves once for its connection.
    Key(MemberKey),
    /// Matches every caller, and so makes the port open to all.
    None,
}

/// What the other end of a connection has proven in its handshake.
#[derive(Default)]
pub(crate) struct Proven {
    /// The hash of the certificate whose key it holds.
    pub certificate: Option<Digest>,
    pub keys: Vec<MemberKey>,
}

/// What a server keeps for each client, such as its rights.
pub trait Role: Send + Sync + 'static {
    /// HTTP/2's flow-control window for each stream. This is enough for 160 Mbps across an ocean.
    const STREAM_WINDOW_BYTES: u32 = 4 << 20;

    /// Takes on the terms of `new` at a reload. If it declines, the client starts afresh with `new`, and
    /// its connections are closed. It must decline if a right is lost, since open streams have passed that check.
    fn update(&self, new: &Self) -> bool;

    /// Whether a request for `path` is one that the client's others must not crowd out. Such requests have a
    /// reserve beyond the client's limit, and may take the place of a connection that has carried none.
    fn has_priority(&self, _path: &str, _headers: &HeaderMap) -> bool {
        false
    }
}

/// One client of an access list.
pub struct Entry<R> {
    /// For messages.
    pub name: String,
    /// How it is recognised.
    pub credential: Credential,
    /// How many requests and streams it may have open.
    pub requests: usize,
    /// The server's part.
    pub role: R,
}

pub(crate) struct Client<R> {
    name: Mutex<Arc<str>>,
    pub connections: Arc<Mutex<Holding>>,
    pub requests: Arc<Budget>,
    reserved_requests: Arc<Budget>,
    pub input: Arc<Budget>,
    pub frames: Arc<Budget>,
    messages: Arc<Budget>,
    answers: Arc<Budget>,
    role: R,
}

impl<R: Role> Client<R> {
    pub fn new(entry: Entry<R>) -> Arc<Self> {
        let shares = if entry.credential == Credential::None { OPEN_SHARES } else { 1 };
        Arc::new(Self {
            name: Mutex::new(entry.name.into()),
            connections: Arc::default(),
            requests: Budget::new(entry.requests),
            reserved_requests: Budget::new(shares * RESERVED_REQUESTS),
            input: Budget::new(shares * BYTES),
            frames: Budget::new(shares * FRAMES),
            messages: Budget::new(shares * BYTES),
            answers: Budget::new(shares * BYTES),
            role: entry.role,
        })
    }

    /// Takes on the terms of `new` and keeps what is charged, unless its role declines.
    pub fn update(&self, new: &Entry<R>) -> bool {
        let stays = self.role.update(&new.role);
        if stays {
            self.requests.set_limit(new.requests);
            *self.name.lock() = new.name[..].into();
        }
        stays
    }

    pub fn name(&self) -> Arc<str> {
        self.name.lock().clone()
    }

    pub fn has_priority(&self, request: &Request<impl Sized>) -> bool {
        self.role.has_priority(request.uri().path(), request.headers())
    }

    /// Charges one more open request, if there is room.
    pub fn admit(self: Arc<Self>, has_priority: bool) -> Result<(Permit<R>, Charge), Denial> {
        let reserved = has_priority.then(|| self.reserved_requests.try_charge(1));
        let charge = reserved.flatten().or_else(|| self.requests.try_charge(1));
        let charge = charge.ok_or_else(|| self.busy("has too many open requests"))?;
        Ok((Permit { client: self }, charge))
    }

    /// The same, but it waits up to `limit` for room.
    pub async fn admit_within(
        self: Arc<Self>,
        limit: Duration,
    ) -> Result<(Permit<R>, Charge), Denial> {
        match timeout(limit, self.requests.charge(1)).await {
            Ok(charge) => Ok((Permit { client: self }, charge)),
            Err(_) => self.admit(false),
        }
    }

    pub fn busy(&self, what: &str) -> Denial {
        Denial::busy(&self.name.lock(), what)
    }
}

/// Who has sent a request, whether or not it was admitted. Every request has this among its extensions.
#[derive(Clone)]
pub struct Caller {
    /// That of its client, unless its credential is unknown.
    pub name: Option<Arc<str>>,
    /// The other end of its connection.
    pub address: IpAddr,
}

/// Shows that a request was admitted, and gives access to the role and the budgets of its client.
pub struct Permit<R> {
    client: Arc<Client<R>>,
}

impl<R> Clone for Permit<R> {
    fn clone(&self) -> Self {
        Self { client: self.client.clone() }
    }
}

impl<R: Role> Permit<R> {
    /// The permit that a request was given when it arrived, or why it has none.
    pub fn of(request: &Extensions) -> Result<Self, Denial> {
        request.get().cloned().unwrap_or(Err(Denial::Unknown))
    }

    /// What the server keeps for its client.
    pub fn role(&self) -> &R {
        &self.client.role
    }

    /// Reads the request's `body` at its client's expense.
    pub fn messages(&self, body: Body) -> Messages {
        Messages::new(body, self.client.messages.clone(), self.client.name())
    }

    /// Room for `bytes` that a message takes beyond its own, once it is decoded.
    pub fn message(&self, bytes: usize) -> Result<Charge, Denial> {
        self.client.messages.try_charge(bytes).ok_or_else(|| self.busy(NO_ROOM))
    }

    /// The budget for its answers. A handler holds a charge while it builds a large one, and drops
    /// that as it hands the answer over, which is then charged by its real size.
    pub fn answers(&self) -> &Arc<Budget> {
        &self.client.answers
    }

    /// Says that its client is at a limit: `what` goes on from the client's name.
    pub fn busy(&self, what: &str) -> Denial {
        self.client.busy(what)
    }
}
