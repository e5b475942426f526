//! One question and its answer at a peer port, between two nodes whose rosters may differ (rule M9).
//!
//! The mesh connects two nodes only while each lists the other's present key. A *call* needs less: the node that
//! answers must know the caller's key from any epoch, and the caller takes any key, and is told which it was.
//! A call belongs to no link, and nothing of it reaches an inbox.
//!
//! After TLS each side sends a length of four bytes and a message. The server name marks the connection as a call,
//! and holds an [admission token](crate::token), by which strangers cannot crowd a known caller out.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use ed25519_dalek::{SigningKey, VerifyingKey};
use parking_lot::Mutex;
use rustls::pki_types::ServerName;
use tidelog_core::NodeId;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::{self, mpsc, oneshot};
use tokio::task::JoinSet;
use tokio::time::timeout;

use crate::RateLimiter;
use crate::channel::Channel;
use crate::handshake::{Caller, Stream};
use crate::socket::Socket;
use crate::tls::{Tls, UnusableKey, proven_key};
use crate::token::TokenKeys;

const SUFFIX: &str = ".call";
const LARGEST_QUESTION: usize = 64 << 10;
/// No call lasts longer, at either end.
const CALL_TIME: Duration = Duration::from_secs(60);
/// The least time between two handshakes in one place.
const CALL_GAP: Duration = Duration::from_millis(50);

/// A question that has come in. Dropping it hangs up.
pub struct Call {
    /// The key that the caller has proven.
    pub key: [u8; 32],
    /// What it asks.
    pub question: Bytes,
    /// Takes the answer.
    pub answer: oneshot::Sender<Bytes>,
}

/// One node's end of all calls.
pub struct Calls {
    me: NodeId,
    keys: Mutex<Option<Arc<Keys>>>,
    places: Mutex<BTreeMap<[u8; 32], Place>>,
    arrived: (mpsc::Sender<Call>, sync::Mutex<mpsc::Receiver<Call>>),
}

struct Keys {
    tls: Tls,
    /// For each node's newest key, and for the one before.
    tokens: [(TokenKeys, BTreeMap<NodeId, VerifyingKey>); 2],
}

/// Where one key's call is served, until it makes the next. A node's keys share none, since the former may be stolen.
struct Place {
    newest_token: u64,
    rate: RateLimiter,
    call: JoinSet<()>,
}

impl Calls {
    pub(crate) fn new(me: NodeId) -> Arc<Self> {
        let ((keys, places), (arrive, arrived)) = (Default::default(), mpsc::channel(1));
        Arc::new(Self { me, keys, places, arrived: (arrive, arrived.into()) })
    }

    /// From now on it answers with the key `own`, and only to `callers`, among which a node's later keys come later.
    pub fn set_keys(
        &self,
        own: &SigningKey,
        callers: &[(NodeId, VerifyingKey)],
    ) -> Result<(), UnusableKey> {
        let newest = BTreeMap::from_iter(callers.iter().copied());
        let earlier = callers.iter().copied().filter(|(node, key)| newest[node] != *key);
        let tokens = [newest.clone(), earlier.collect()]
            .map(|keys| (TokenKeys::new(self.me, own, keys.clone().into_iter()), keys));
        let placed =
            Vec::from_iter(tokens.iter().flat_map(|it| it.1.values()).map(VerifyingKey::to_bytes));
        self.places.lock().retain(|key, _| placed.contains(key));
        let tls = Tls::for_calls(own, callers.iter().copied())?;
        *self.keys.lock() = Some(Arc::new(Keys { tls, tokens }));
        Ok(())
    }

    /// Waits for the next question.
    pub async fn next(&self) -> Call {
        self.arrived.1.lock().await.recv().await.expect("it holds a sender itself")
    }

    /// Puts `question`, with the key `own`, to whoever is at `address`, where the `expected` node and key were last known to be.
    /// Returns the key that was proven there, and an answer of at most `largest` bytes. Make only one call to
    /// a node at a time, since the next displaces it.
    pub async fn ask(
        &self,
        own: &SigningKey,
        expected: (NodeId, VerifyingKey),
        address: &str,
        question: &[u8],
        largest: usize,
    ) -> io::Result<([u8; 32], Bytes)> {
        let tls = Tls::for_calls(own, std::iter::empty()).map_err(io::Error::other)?;
        let tokens = TokenKeys::new(self.me, own, [expected].into_iter());
        let call = async {
            let socket = Socket::new(TcpStream::connect(address).await?)?;
            let name = ServerName::try_from(tokens.issue(expected.0, Channel::Control) + SUFFIX);
            let name = name.map_err(io::Error::other)?;
            let mut stream = tls.connector.connect(name, socket).await?.into();
            write(&mut stream, question).await?;
            read(&mut stream, largest).await
        };
        timeout(CALL_TIME, Box::pin(call)).await?
    }

    pub(crate) fn is_made_by(caller: &Caller) -> bool {
        caller.server_name().ends_with(SUFFIX)
    }

    /// Serves `caller` in its key's place if it has a fresh token, and otherwise hands it back.
    pub(crate) fn redeem(&self, caller: Caller) -> Option<Caller> {
        let (keys, name) = (self.keys.lock().clone()?, caller.server_name());
        let name = name.strip_suffix(SUFFIX)?;
        let issued = keys.tokens.iter().find_map(|(tokens, of)| Some((tokens.verify(name)?, of)));
        let Some((token, issuers)) = issued else {
            return Some(caller);
        };
        let mut places = self.places.lock();
        let place = places.entry(issuers[&token.dialer].to_bytes()).or_insert_with(|| Place {
            newest_token: 0,
            rate: RateLimiter::new(Duration::ZERO),
            call: JoinSet::new(),
        });
        if token.time <= place.newest_token || !place.rate.try_spend(CALL_GAP) {
            return Some(caller);
        }
        (place.newest_token, place.call) = (token.time, JoinSet::from_iter([self.serve(caller)]));
        None
    }

    pub(crate) fn serve(&self, caller: Caller) -> impl Future<Output = ()> + use<> {
        let (keys, arrive) = (self.keys.lock().clone(), self.arrived.0.clone());
        let call = Box::pin(async move {
            let mut stream = caller.accept(&keys.ok_or(ErrorKind::NotConnected)?.tls).await?;
            let (key, question) = read(&mut stream, LARGEST_QUESTION).await?;
            let (answer, answered) = oneshot::channel();
            _ = arrive.send(Call { key, question, answer }).await;
            write(&mut stream, &answered.await.map_err(io::Error::other)?).await?;
            stream.shutdown().await
        });
        async {
            if let Ok(Err(error)) = timeout(CALL_TIME, call).await {
                tracing::debug!("a call went unanswered: {error}");
            }
        }
    }
}

async fn write(stream: &mut Stream, message: &[u8]) -> io::Result<()> {
    let length = u32::try_from(message.len()).map_err(io::Error::other)?;
    stream.write_all(&[&length.to_be_bytes(), message].concat()).await?;
    stream.flush().await
}

async fn read(stream: &mut Stream, largest: usize) -> io::Result<([u8; 32], Bytes)> {
    let key = proven_key(stream.get_ref().1).ok_or(ErrorKind::PermissionDenied)?;
    let (length, mut message) = (stream.read_u32().await? as usize, Vec::new());
    if length > largest || stream.take(length as u64).read_to_end(&mut message).await? < length {
        return Err(ErrorKind::InvalidData.into());
    }
    Ok((key, message.into()))
}
