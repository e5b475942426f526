//! The access list: who the clients are, and which connections each of them has.
//!
//! A connection is a *stranger* until one of its requests has been recognised, and then belongs to
//! that client. Strangers have a share of the connections, and so has each client. The shares add
//! up to no more than the port may hold, so a new connection always finds a place:
//!
//! | when | what is closed |
//! | --- | --- |
//! | the strangers exceed their share | the oldest from the address that has most strangers |
//! | a client exceeds its share | its connection that has been idle longest. If none is idle, the request is refused. |
//! | a client leaves the list, or loses a right | every connection that it has used |

use std::collections::HashMap;
use std::sync::Arc;

use axum::http::{HeaderMap, Request, header};
use parking_lot::Mutex;
use tidelog_core::{Digest, Quota};
use tidelog_listener::browsers::{is_from_another_origin, may_be_rebound};

use super::client::Client;
use super::connection::Connection;
use super::descriptors::Shares;
use super::tls::{self, Tls};
use crate::port::PortConfig;
use crate::port::PortError;
use crate::port::rejection::Rejection;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Credential {
    /// Looked up by its hash, so the time that takes tells nothing about the token.
    Token(Digest),
    Certificate(Digest),
    /// Matches every caller. It is on the list only if the port is open to all.
    None,
}

pub struct AccessList {
    connections: usize,
    /// That of this validator's lane.
    quota: Quota,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    tls: Option<Tls>,
    shares: Shares,
    clients: HashMap<Credential, Arc<Client>>,
    /// Oldest first.
    strangers: Vec<Arc<Connection>>,
    /// By the address of the connection in memory.
    recognised: HashMap<usize, Recognised>,
}

struct Recognised {
    connection: Arc<Connection>,
    /// Every client that has made a request on it. The connection counts against the share of the
    /// first.
    users: Vec<Credential>,
}

impl AccessList {
    /// It takes a certificate that clients will reject, since a validator must be able to restart
    /// and vote after its certificate has expired.
    pub fn new(config: &PortConfig, connections: usize, quota: Quota) -> Result<Self, PortError> {
        let access = Self { connections, quota, state: Mutex::default() };
        access.apply(config, tls::load(config)?).map(|()| access)
    }

    /// Changes everything at once, or nothing if it fails.
    ///
    /// A new certificate that clients would reject is refused. The one in use is not, so that its
    /// expiry does not stand in the way of revoking a client.
    pub fn replace(&self, config: &PortConfig) -> Result<(), PortError> {
        let (in_use, tls) = (self.tls().map(|old| old.certificate), tls::load(config)?);
        let new = tls.as_ref().filter(|new| Some(&new.certificate) != in_use.as_ref());
        match new.and_then(Tls::certificate_problem) {
            Some(problem) => Err(PortError::Certificate(problem)),
            None => self.apply(config, tls),
        }
    }

    fn apply(&self, config: &PortConfig, tls: Option<Tls>) -> Result<(), PortError> {
        let shares = Shares::new(self.connections, config.clients.len())?;
        let entries: Vec<_> =
            config.clients.iter().map(|it| it.with_default_rates(self.quota)).collect();
        let listed = entries.iter().filter_map(|entry| {
            let token = entry.token_sha256.map(Credential::Token);
            Some((token.or(entry.certificate_sha256.map(Credential::Certificate))?, Some(entry)))
        });
        let anybody = config.clients.is_empty().then_some((Credential::None, None));

        let mut state = self.state.lock();
        let mut leaving = std::mem::take(&mut state.clients);
        for (credential, entry) in listed.chain(anybody) {
            let stays = leaving.get(&credential).is_some_and(|client| client.update(entry));
            let kept = if stays { leaving.remove(&credential) } else { None };
            state.clients.insert(credential, kept.unwrap_or_else(|| Client::new(entry)));
        }
        let revoked = |_: &_, it: &mut Recognised| it.users.iter().any(|u| leaving.contains_key(u));
        state.recognised.extract_if(revoked).for_each(|(_, it)| it.connection.close());
        (state.tls, state.shares) = (tls, shares);
        for credential in Vec::from_iter(state.clients.keys().copied()) {
            state.surplus(credential, 0).iter().for_each(|connection| state.close(connection));
        }
        Ok(())
    }

    pub fn tls(&self) -> Option<Tls> {
        self.state.lock().tls.clone()
    }

    pub fn add_stranger(&self, connection: Arc<Connection>) {
        let mut state = self.state.lock();
        state.strangers.push(connection);
        if state.strangers.len() <= state.shares.strangers {
            return;
        }
        let mut counts = HashMap::<_, usize>::new();
        state.strangers.iter().for_each(|it| *counts.entry(it.source).or_default() += 1);
        let most = counts.values().max();
        let oldest = state.strangers.iter().find(|it| counts.get(&it.source) == most).cloned();
        oldest.inspect(|connection| state.close(connection));
    }

    pub fn forget(&self, connection: &Arc<Connection>) {
        self.state.lock().close(connection);
    }

    /// Finds the client that sent `request`, and counts the connection as its own.
    pub fn recognise(
        &self,
        connection: &Arc<Connection>,
        certificate: Option<Digest>,
        request: &Request<impl Sized>,
    ) -> Result<Arc<Client>, Rejection> {
        let token =
            bearer(request.headers()).map(|token| Credential::Token(Digest::of(token.as_bytes())));
        let shown = [token, certificate.map(Credential::Certificate), Some(Credential::None)];
        let mut state = self.state.lock();
        let listed = |credential| Some((credential, state.clients.get(&credential)?.clone()));
        let (credential, client) =
            shown.into_iter().flatten().find_map(listed).ok_or(Rejection::Unknown)?;
        let is_foreign =
            || is_from_another_origin(request) || (state.tls.is_none() && may_be_rebound(request));
        if !matches!(credential, Credential::Token(_)) && is_foreign() {
            let why = "without a token, this port serves no web page of another origin, and must be \
                       addressed as localhost or by its IP address";
            return Err(Rejection::Forbidden(why.into()));
        }

        if let Some(Recognised { users, .. }) = state.recognised.get_mut(&key(connection)) {
            if !users.contains(&credential) {
                users.push(credential);
            }
            return Ok(client);
        }
        let place = state.strangers.iter().position(|it| Arc::ptr_eq(it, connection));
        let place = place.ok_or(Rejection::Unavailable("this connection is closing".into()))?;
        for surplus in state.surplus(credential, 1) {
            if surplus.usage().0 {
                return Err(client.busy("has too many connections"));
            }
            state.close(&surplus);
        }
        let connection = state.strangers.remove(place);
        connection.input.charge_to(&client.input, &client.frames);
        state
            .recognised
            .insert(key(&connection), Recognised { connection, users: vec![credential] });
        Ok(client)
    }
}

impl State {
    /// The connections that a client must give up to have room for `more`: idle ones first.
    fn surplus(&self, credential: Credential, more: usize) -> Vec<Arc<Connection>> {
        let share = self.shares.client(self.clients[&credential].request_limit());
        let own = self.recognised.values().filter(|it| it.users[0] == credential);
        let mut own: Vec<_> = own.map(|it| &it.connection).collect();
        let surplus = (own.len() + more).saturating_sub(share);
        if surplus > 0 {
            own.sort_by_cached_key(|connection| connection.usage());
        }
        own.into_iter().take(surplus).cloned().collect()
    }

    fn close(&mut self, connection: &Arc<Connection>) {
        connection.close();
        if self.recognised.remove(&key(connection)).is_none() {
            self.strangers.retain(|it| !Arc::ptr_eq(it, connection));
        }
    }
}

fn key(connection: &Arc<Connection>) -> usize {
    Arc::as_ptr(connection).addr()
}

fn bearer(headers: &HeaderMap) -> Option<&str> {
    let (scheme, token) = headers.get(header::AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    scheme.eq_ignore_ascii_case("bearer").then_some(token)
}
