//! Who may do what, and how much of it. Every request that touches the log needs a [`Pass`].
//!
//! Each client has a fixed share of everything that takes memory, so the port's total is bounded by
//! the list in its configuration, and no client can crowd out another.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use axum::http::{Extensions, HeaderMap, header};
use parking_lot::Mutex;
use tidelog_core::Digest;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::Caller;
use crate::port::rejection::Rejection;
use crate::port::{ClientEntry, PortConfig, Right};

const REQUESTS: u32 = 256;
/// For everybody together, on a loopback port with no list.
const OPEN_REQUESTS: u32 = 4096;
/// Transactions that one client may have waiting for their receipts.
const UNANSWERED: usize = 2_000_000;
/// How far ahead of its rate a client may run.
const BURST: Duration = Duration::from_secs(1);

#[derive(PartialEq, Eq, Hash)]
enum Credential {
    /// Looked up by its hash, so the time that takes tells nothing about the token.
    Token(Digest),
    Certificate(Digest),
}

struct Guest {
    entry: ClientEntry,
    requests: Arc<Semaphore>,
    unanswered: Arc<Semaphore>,
    /// Until when its submissions, and its reads, have used up its rate.
    submitted_until: Mutex<Instant>,
    read_until: Mutex<Instant>,
}

impl Guest {
    fn new(entry: ClientEntry) -> Arc<Self> {
        Arc::new(Self {
            requests: Arc::new(Semaphore::new(entry.requests.unwrap_or(REQUESTS) as usize)),
            unanswered: Arc::new(Semaphore::new(UNANSWERED)),
            submitted_until: Mutex::new(Instant::now()),
            read_until: Mutex::new(Instant::now()),
            entry,
        })
    }
}

pub struct Guests {
    listed: HashMap<Credential, Arc<Guest>>,
    /// Stands for all callers if nobody is listed.
    anybody: Option<Arc<Guest>>,
}

impl Guests {
    pub fn new(config: &PortConfig) -> Self {
        let listed = config.clients.iter().filter_map(|entry| {
            let token = entry.token_sha256.map(Credential::Token);
            let credential = token.or(entry.certificate_sha256.map(Credential::Certificate))?;
            Some((credential, Guest::new(entry.clone())))
        });
        let anybody = ClientEntry {
            name: "anonymous".into(),
            rights: vec![Right::Submit, Right::Read],
            nearby: true,
            requests: Some(OPEN_REQUESTS),
            ..ClientEntry::default()
        };
        let anybody = config.clients.is_empty().then(|| Guest::new(anybody));
        Self { listed: listed.collect(), anybody }
    }

    /// Recognises the sender of a request, and checks that it has room for one more.
    pub fn admit(&self, headers: &HeaderMap, extensions: &Extensions) -> Result<Pass, Rejection> {
        let caller = extensions.get::<Caller>().ok_or(Rejection::Unknown)?;
        let token = bearer(headers).map(|token| Credential::Token(Digest::of(token.as_bytes())));
        let mut credentials =
            token.into_iter().chain(caller.certificate.map(Credential::Certificate));
        let listed = credentials.find_map(|credential| self.listed.get(&credential));
        let guest = listed.or(self.anybody.as_ref()).ok_or(Rejection::Unknown)?.clone();
        caller.recognised.store(true, Ordering::Relaxed);

        let name = &guest.entry.name;
        let crowded = |_| Rejection::Busy(format!("client \"{name}\" has too many open requests"));
        let request = guest.requests.clone().try_acquire_owned().map_err(crowded)?;
        Ok(Pass { guest, _request: Arc::new(request) })
    }
}

fn bearer(headers: &HeaderMap) -> Option<&str> {
    let (scheme, token) = headers.get(header::AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    scheme.eq_ignore_ascii_case("bearer").then_some(token)
}

/// Leave for one request or stream.
#[derive(Clone)]
pub struct Pass {
    guest: Arc<Guest>,
    _request: Arc<OwnedSemaphorePermit>,
}

impl Pass {
    /// The same pass, if its client has `right`.
    pub fn may(self, right: Right) -> Result<Self, Rejection> {
        let ClientEntry { name, rights, .. } = &self.guest.entry;
        if rights.contains(&right) {
            return Ok(self);
        }
        let verb = if right == Right::Submit { "submit" } else { "read" };
        Err(Rejection::Forbidden(format!("client \"{name}\" has no right to {verb}")))
    }

    pub fn is_nearby(&self) -> bool {
        self.guest.entry.nearby
    }

    /// Room for `count` transactions of `bytes` in all, until they are answered.
    pub fn room(&self, count: u32, bytes: usize) -> Result<OwnedSemaphorePermit, Rejection> {
        let Guest { entry, unanswered, submitted_until, .. } = &*self.guest;
        let over = |what| Rejection::Busy(format!("client \"{}\" {what}", entry.name));
        let room = unanswered.clone().try_acquire_many_owned(count);
        let room = room.map_err(|_| over("has too many transactions waiting"))?;
        if let Some(rate) = entry.submit_bytes_per_s {
            let (now, mut until) = (Instant::now(), submitted_until.lock());
            if *until > now + BURST {
                return Err(over("is above its rate of submission"));
            }
            *until = now.max(*until) + time_for(bytes, rate);
        }
        Ok(room)
    }

    /// Waits until the client's rate allows it to be sent `bytes` of the log.
    pub async fn pace_read(&self, bytes: usize) {
        let Some(rate) = self.guest.entry.read_bytes_per_s else { return };
        let wait = {
            let (now, mut until) = (Instant::now(), self.guest.read_until.lock());
            let start = now.max(*until);
            *until = start + time_for(bytes, rate);
            (start - now).saturating_sub(BURST)
        };
        tokio::time::sleep(wait).await;
    }
}

fn time_for(bytes: usize, bytes_per_s: u64) -> Duration {
    Duration::from_secs_f64(bytes as f64 / bytes_per_s.max(1) as f64)
}
