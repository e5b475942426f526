//! The access list: who the clients are, and which connections each of them has.
//!
//! A connection is a *newcomer* until its first request. If that is recognised, the connection belongs to
//! that client, and otherwise it is a *stranger*. The strangers have a share of the connections, and so has
//! each client. Newcomers take little memory, and have all that those leave free, so that a burst of
//! clients finds room. The shares add up to less than the port may hold, so a newcomer always gets a place:
//!
//! | when | what is closed |
//! | --- | --- |
//! | the port is full | the oldest newcomer from the address that has most |
//! | the strangers exceed their share | the oldest stranger from the address that has most |
//! | a client exceeds its share | its connection that has been unused longest. If all are in use, the new one, after a refusal of its request, unless it has priority and one is idle or has carried no such request. |
//! | a client leaves the list, or loses a right | every connection that it has used |
//!
//! A charter can list thousands of keys, most of which never call. So a client that is known by its
//! key is *dormant*, and has no share, while it has no connection.

use std::collections::{HashMap, HashSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::http::{HeaderMap, Request, header};
use parking_lot::Mutex;
use tidelog_core::{Digest, MemberKey};

use crate::browsers::{is_from_another_origin, may_be_rebound};
use crate::client::{Client, Credential, Entry, Proven, Role};
use crate::connection::Connection;
use crate::descriptors::Shares;
use crate::error::{Denial, Error};
use crate::holding::Holding;
use crate::tls::Tls;
use crate::unrecognised::Unrecognised;

const CHECK_CERTIFICATE_EVERY: Duration = Duration::from_secs(1);

/// What an operator has configured. The credentials must differ from each other.
pub struct Access<R> {
    /// Without it, the port speaks plain text.
    pub tls: Option<Tls>,
    /// Nobody else gets a permit.
    pub clients: Vec<Entry<R>>,
}

impl<R> Access<R> {
    /// How many of its clients need a share from the start.
    fn listed(&self) -> usize {
        self.clients.iter().filter(|it| !is_key(&it.credential)).count()
    }
}

/// The [`Access`] that is in force, and the connections under it.
pub struct AccessList<R> {
    /// The most that it ever holds.
    pub(crate) connections: usize,
    state: Mutex<State<R>>,
}

struct State<R> {
    tls: Option<Tls>,
    /// The most connections that it holds now.
    limit: usize,
    shares: Shares,
    clients: HashMap<Credential, Arc<Client<R>>>,
    /// Those of the clients that have no share.
    dormant: HashSet<Credential>,
    /// A token that fails this counts as not shown, even if it is listed.
    token_filter: Box<dyn Fn(&str) -> bool + Send>,
    newcomers: Unrecognised,
    strangers: Unrecognised,
    /// By their numbers.
    recognised: HashMap<u64, Recognised>,
}

struct Recognised {
    connection: Arc<Connection>,
    /// Every client that has made a request on it. The connection counts against the share of the
    /// first.
    users: Vec<Credential>,
}

impl<R: Role> AccessList<R> {
    /// Shares out `connections`. It takes a certificate that clients will reject, since a validator must
    /// be able to restart and vote after its certificate has expired.
    pub fn new(access: Access<R>, connections: usize) -> Result<Arc<Self>, Error> {
        let (clients, newcomers, strangers, recognised) = Default::default();
        let state = State {
            tls: None,
            limit: connections,
            shares: Shares::default(),
            clients,
            dormant: HashSet::new(),
            token_filter: Box::new(|_| true),
            newcomers,
            strangers,
            recognised,
        };
        let list = Self { connections, state: Mutex::new(state) };
        list.check_room_for(access.listed())?;
        list.apply(access);
        Ok(Arc::new(list))
    }

    /// Changes everything at once, or nothing if it fails.
    ///
    /// A new certificate that clients would reject is refused. The one in use is not, so that its
    /// expiry does not stand in the way of revoking a client.
    pub fn replace(&self, access: Access<R>) -> Result<(), Error> {
        let in_use = self.tls().map(|old| old.chain);
        let new = access.tls.as_ref().filter(|new| Some(&new.chain) != in_use.as_ref());
        match new.and_then(Tls::certificate_problem) {
            Some(problem) => Err(Error::Certificate(problem)),
            None => self.check_room_for(access.listed()).map(|()| self.apply(access)),
        }
    }

    /// Fails unless it has enough connections for so many `clients`.
    pub fn check_room_for(&self, clients: usize) -> Result<(), Error> {
        Shares::check(self.state.lock().limit, clients)
    }

    /// Changes the clients alone. If they are too many, each has fewer connections.
    pub fn set_clients(&self, clients: Vec<Entry<R>>) {
        self.apply(Access { tls: self.tls(), clients });
    }

    /// From the next request on, admits only those of the listed tokens that pass `filter`.
    pub fn set_token_filter(&self, filter: impl Fn(&str) -> bool + Send + 'static) {
        self.state.lock().token_filter = Box::new(filter);
    }

    /// Holds no more than so many `connections` from now on, nor more than it was made with. If that fails, nothing changes.
    pub fn set_limit(&self, connections: usize) -> Result<(), Error> {
        let (mut state, limit) = (self.state.lock(), connections.min(self.connections));
        Shares::check(limit, state.clients.keys().filter(|it| !is_key(it)).count())?;
        state.limit = limit;
        state.share_out();
        Ok(())
    }

    fn apply(&self, Access { tls, clients }: Access<R>) {
        let mut state = self.state.lock();
        let mut leaving = std::mem::take(&mut state.clients);
        for entry in clients {
            let credential = entry.credential;
            let stays = leaving.get(&credential).is_some_and(|client| client.update(&entry));
            let kept = if stays { leaving.remove(&credential) } else { None };
            state.clients.insert(credential, kept.unwrap_or_else(|| Client::new(entry)));
        }
        let revoked = |_: &_, it: &mut Recognised| it.users.iter().any(|u| leaving.contains_key(u));
        state.recognised.extract_if(revoked).for_each(|(_, it)| {
            it.connection.move_to(None);
            it.connection.close();
        });
        state.tls = tls;
        state.find_dormant();
        state.share_out();
    }

    /// Why clients would reject the port's certificate at this moment.
    pub(crate) fn certificate_problem(&self) -> Option<&'static str> {
        self.tls()?.certificate_problem()
    }

    /// Calls `report` when clients begin to reject the certificate, which may expire at any time, and
    /// with `None` when they accept it again.
    pub async fn watch_certificate(&self, report: impl Fn(Option<&'static str>)) -> Infallible {
        let mut reported = None;
        loop {
            let problem = self.certificate_problem();
            if std::mem::replace(&mut reported, problem) != problem {
                report(problem);
            }
            tokio::time::sleep(CHECK_CERTIFICATE_EVERY).await;
        }
    }

    /// The certificate that is being served.
    pub(crate) fn tls(&self) -> Option<Tls> {
        self.state.lock().tls.clone()
    }

    pub(crate) fn lists(&self, key: MemberKey) -> bool {
        self.state.lock().clients.contains_key(&Credential::Key(key))
    }

    pub(crate) fn add_newcomer(&self, connection: Arc<Connection>) {
        let mut state = self.state.lock();
        state.newcomers.add(connection);
        // One place is kept free, so that the next can be accepted before another is evicted.
        let all = state.newcomers.count() + state.strangers.count() + state.recognised.len();
        for _ in state.limit..=all {
            state.newcomers.first_to_go().inspect(|connection| state.close(connection));
        }
    }

    pub(crate) fn forget(&self, connection: &Arc<Connection>) {
        let mut state = self.state.lock();
        let owner = state.recognised.get(&connection.number).map(|it| it.users[0]);
        state.close(connection);
        if let Some(key) = owner.filter(is_key)
            && state.clients[&key].connections.lock().count() == 0
        {
            state.dormant.insert(key);
            state.divide();
        }
    }

    /// Finds the client that sent `request`, and counts the connection as its own.
    pub(crate) fn recognise(
        &self,
        connection: &Arc<Connection>,
        proven: &Proven,
        request: &Request<impl Sized>,
    ) -> Result<Arc<Client<R>>, Denial> {
        let client = self.find_client(connection, proven, request);
        match client {
            Ok(_) => {}
            // As strangers, a busy client's surplus connections would push the probes out.
            Err(Denial::Busy(_)) => connection.input.send_away(),
            Err(_) => {
                self.state.lock().make_stranger(connection);
                // Its caller may have been given a newer view key, which only a new connection can prove.
                if proven.keys.iter().any(|it| matches!(it, MemberKey::View(_))) {
                    connection.input.send_away();
                }
            }
        }
        client
    }

    fn find_client(
        &self,
        connection: &Arc<Connection>,
        proven: &Proven,
        request: &Request<impl Sized>,
    ) -> Result<Arc<Client<R>>, Denial> {
        let token = bearer(request.headers()).map(|token| (token, Digest::of(token.as_bytes())));
        let mut state = self.state.lock();
        let token = token.filter(|it| (state.token_filter)(it.0)).map(|it| Credential::Token(it.1));
        let shown = token.into_iter().chain(proven.certificate.map(Credential::Certificate));
        let mut shown =
            shown.chain(proven.keys.iter().copied().map(Credential::Key)).chain([Credential::None]);
        let listed = |credential| Some((credential, state.clients.get(&credential)?.clone()));
        let (credential, client) = shown.find_map(listed).ok_or(Denial::Unknown)?;
        let is_foreign =
            || is_from_another_origin(request) || (state.tls.is_none() && may_be_rebound(request));
        if !matches!(credential, Credential::Token(_)) && is_foreign() {
            return Err(Denial::Foreign);
        }

        let has_priority = client.has_priority(request);
        if let Some(known) = state.recognised.get_mut(&connection.number) {
            if !known.users.contains(&credential) {
                known.users.push(credential);
            }
            if has_priority {
                let owner = known.users[0];
                state.clients[&owner].connections.lock().prefer(connection.number);
            }
            return Ok(client);
        }
        if !state.newcomers.contains(connection) && !state.strangers.contains(connection) {
            return Err(Denial::Unavailable("this connection is closing".into()));
        }
        if state.dormant.contains(&credential) && !state.wake(credential) {
            return Err(client.busy("finds no room among the other clients of this port"));
        }
        let choose =
            |it: &Holding| if has_priority { it.dispensable() } else { it.unused(Instant::now()) };
        if !state.make_room(&client, 1, choose) {
            return Err(client.busy("has too many connections"));
        }
        state.newcomers.remove(connection);
        state.strangers.remove(connection);
        connection.input.charge_to(&client.input, &client.frames);
        state.recognised.insert(
            connection.number,
            Recognised { connection: connection.clone(), users: vec![credential] },
        );
        connection.move_to(Some(client.connections.clone()));
        if has_priority {
            client.connections.lock().prefer(connection.number);
        }
        Ok(client)
    }
}

impl<R> State<R> {
    /// Takes the shares of those clients that are known by their keys and have no connection.
    fn find_dormant(&mut self) {
        let unused = self.clients.iter().filter(|(_, it)| it.connections.lock().count() == 0);
        self.dormant = unused.map(|(credential, _)| *credential).filter(is_key).collect();
    }

    /// Gives a dormant client a share, unless that would leave the others too few connections.
    fn wake(&mut self, credential: Credential) -> bool {
        self.find_dormant();
        let has_room =
            Shares::check(self.limit, self.clients.len() - self.dormant.len() + 1).is_ok();
        if has_room {
            self.dormant.remove(&credential);
        }
        self.share_out();
        has_room
    }

    fn divide(&mut self) {
        self.shares = Shares::new(self.limit, self.clients.len() - self.dormant.len());
    }

    /// Shares out the connections anew, and closes what does not fit.
    fn share_out(&mut self) {
        self.divide();
        for client in Vec::from_iter(self.clients.values().cloned()) {
            self.make_room(&client, 0, Holding::first_to_go);
        }
        while self.strangers.count() > self.shares.strangers
            && let Some(connection) = self.strangers.first_to_go()
        {
            self.close(&connection);
        }
    }

    /// Closes the connections of a `client` that `choose` names, until it has room for `more`. It
    /// says whether that has succeeded.
    fn make_room(
        &mut self,
        client: &Client<R>,
        more: usize,
        choose: impl Fn(&Holding) -> Option<u64>,
    ) -> bool {
        let share = self.shares.client(client.requests.limit());
        while client.connections.lock().count() + more > share {
            let Some(number) = choose(&client.connections.lock()) else { return false };
            self.close(&self.recognised[&number].connection.clone());
        }
        true
    }

    fn make_stranger(&mut self, connection: &Arc<Connection>) {
        if self.newcomers.contains(connection) {
            if self.strangers.count() >= self.shares.strangers {
                self.strangers.first_to_go().inspect(|connection| self.close(connection));
            }
            self.newcomers.remove(connection);
            self.strangers.add(connection.clone());
        }
    }

    fn close(&mut self, connection: &Arc<Connection>) {
        connection.move_to(None);
        connection.close();
        if self.recognised.remove(&connection.number).is_none() {
            self.newcomers.remove(connection);
            self.strangers.remove(connection);
        }
    }
}

fn is_key(credential: &Credential) -> bool {
    matches!(credential, Credential::Key(_))
}

fn bearer(headers: &HeaderMap) -> Option<&str> {
    let (scheme, token) = headers.get(header::AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    scheme.eq_ignore_ascii_case("bearer").then_some(token)
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use super::*;

    struct Plain;

    impl Role for Plain {
        fn update(&self, _: &Self) -> bool {
            true
        }
    }

    #[tokio::test]
    async fn a_client_beyond_its_share_loses_only_connections_that_it_has_stopped_using() {
        let entry =
            Entry { name: "c".into(), credential: Credential::None, requests: 4, role: Plain };
        let list = AccessList::new(Access { tls: None, clients: vec![entry] }, 200).unwrap();
        let request = Request::get("/").header(header::HOST, "localhost").body(()).unwrap();
        let call = |connection: &Arc<Connection>| {
            let open = connection.begin_request();
            list.recognise(connection, &Proven::default(), &request).ok().map(|_| open)
        };
        let connect = |number| {
            let connection = Connection::new(number, Ipv4Addr::LOCALHOST.into());
            list.add_newcomer(connection.clone());
            call(&connection)
        };
        let mut open = Vec::from_iter((0..).map_while(connect));
        assert_eq!((open.len(), list.state.lock().strangers.count()), (20, 0));
        let [reused, left] = [3, 7].map(|at| open.remove(at).connection.clone());
        assert!(call(&reused).is_some());
        open.extend(connect(100));
        assert_eq!((call(&reused).is_some(), call(&left).is_some()), (true, false));
        let holding = list.state.lock().clients[&Credential::None].connections.clone();
        let holding = holding.lock();
        assert_eq!((holding.count(), holding.dispensable()), (20, Some(3)));
    }

    #[tokio::test]
    async fn keys_have_shares_while_they_are_in_use_and_leave_every_client_four_connections() {
        let key = |it: u8| MemberKey::Payer(tidelog_core::PayerPublicKey([it; 32]));
        let credentials = (0..200).map(|it| Credential::Key(key(it))).chain([Credential::None]);
        let entry = |credential| Entry { name: "c".into(), credential, requests: 256, role: Plain };
        let access = Access { tls: None, clients: credentials.map(entry).collect() };
        let list = AccessList::new(access, 64).unwrap();
        let request = Request::get("/").header(header::HOST, "localhost").body(()).unwrap();
        let mut numbers = 0..;
        let mut connect = |key: Option<MemberKey>| {
            let connection = Connection::new(numbers.next().unwrap(), Ipv4Addr::LOCALHOST.into());
            list.add_newcomer(connection.clone());
            let (open, proven) = (
                connection.begin_request(),
                Proven { certificate: None, keys: Vec::from_iter(key) },
            );
            match list.recognise(&connection, &proven, &request) {
                Ok(_) => return Some(open),
                Err(denial) => assert!(matches!(denial, Denial::Busy(_)), "{denial:?}"),
            }
            list.forget(&connection);
            None
        };
        let first = Vec::from_iter((0..).map_while(|_| connect(None)));
        let keys = Vec::from_iter((0..).map_while(|it| connect(Some(key(it)))));
        let kept = list.state.lock().clients[&Credential::None].connections.lock().count();
        assert_eq!((first.len(), keys.len(), kept), (55, 12, 4));
        let further = Vec::from_iter((0..).map_while(|_| connect(Some(key(0)))));
        assert_eq!(further.len(), 3);

        keys.iter().chain(&further).for_each(|it| list.forget(&it.connection));
        assert_eq!(Vec::from_iter((0..).map_while(|_| connect(None))).len(), 55 - kept);
        assert!(connect(Some(key(199))).is_some());
    }

    #[tokio::test]
    async fn a_new_limit_holds_from_the_next_connection_on_but_is_never_above_the_first() {
        let list =
            AccessList::<Plain>::new(Access { tls: None, clients: Vec::new() }, 200).unwrap();
        let mut numbers = 0..;
        let mut held_after = |limit, count| {
            list.set_limit(limit).unwrap();
            for number in numbers.by_ref().take(count) {
                list.add_newcomer(Connection::new(number, Ipv4Addr::LOCALHOST.into()));
            }
            list.state.lock().newcomers.count()
        };
        assert_eq!(
            [held_after(200, 300), held_after(100, 1), held_after(500, 300)],
            [199, 99, 199]
        );
    }
}
