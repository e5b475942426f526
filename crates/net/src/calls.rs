//! One question and its answer at a peer port, between two nodes whose rosters may differ (rule M9).
//!
//! The mesh connects two nodes only while each lists the other's present key. A *call* needs less: the node that
//! answers must know the caller's key from any epoch, and the caller takes any key, and is told which it was.
//! A call belongs to no link, and nothing of it reaches an inbox.
//!
//! After TLS each side sends a length of four bytes and a message. The server name marks the connection as a call,
//! and holds an [admission token](crate::token), by which strangers cannot crowd a known caller out.
//!
//! Former keys can outnumber f, and one thief can hold them all. So they share one budget, and take turns at it.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use ed25519_dalek::{SigningKey, VerifyingKey};
use parking_lot::Mutex;
use rustls::pki_types::ServerName;
use tidelog_core::{MAX_TRANSACTION_BYTES, NodeId};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::{self, mpsc, oneshot};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until, timeout};

use crate::RateLimiter;
use crate::channel::Channel;
use crate::handshake::{Caller, Stream};
use crate::socket::Socket;
use crate::tls::{Tls, UnusableKey, proven_key};
use crate::token::TokenKeys;

const SUFFIX: &str = ".call";
const LARGEST_QUESTION: usize = 64 << 10;
/// That of a former key, which may hold the largest transaction (rule H14).
const LARGEST_UPLOAD: usize = MAX_TRANSACTION_BYTES + SHORT_QUESTION;
const SHORT_QUESTION: usize = 1 << 10;
/// What all former keys together may take: the least time between two handshakes, and the bytes of all but short questions.
const FORMER_KEYS_GAP: Duration = Duration::from_millis(25);
const FORMER_KEYS_BYTES_PER_S: f64 = 500_000.0;
/// No handshake, question or answer may take longer, once it has its turn.
pub const CALL_TIME: Duration = Duration::from_secs(60);
/// The least time between two handshakes in one place.
const CALL_GAP: Duration = Duration::from_millis(50);

/// A question that has come in. Dropping it hangs up.
pub struct Call {
    /// The key that the caller has proven.
    pub key: [u8; 32],
    /// What it asks.
    pub question: Bytes,
    /// Takes the answer. It closes when the caller hangs up.
    pub answer: oneshot::Sender<Bytes>,
}

/// One node's end of all calls.
pub struct Calls {
    me: NodeId,
    keys: Mutex<Option<Arc<Keys>>>,
    places: Mutex<BTreeMap<[u8; 32], Place>>,
    arrived: (mpsc::Sender<Call>, sync::Mutex<mpsc::Receiver<Call>>),
    /// The former keys' budget.
    handshakes: Turns,
    uploads: Turns,
}

/// A rate that is shared in the order of arrival. Whoever gives up its wait has spent nothing, so a key that keeps
/// calling delays the others by one turn.
#[derive(Clone)]
struct Turns(Arc<sync::Mutex<Instant>>);

impl Turns {
    fn new() -> Self {
        Self(Arc::new(Instant::now().into()))
    }

    /// Waits for a turn, after which the next waits for `time`.
    async fn take(&self, time: Duration) {
        let mut free_at = self.0.lock().await;
        sleep_until(*free_at).await;
        *free_at = Instant::now() + time;
    }
}

struct Keys {
    tls: Tls,
    /// For each node's newest key, and for the one before.
    tokens: [(TokenKeys, BTreeMap<NodeId, VerifyingKey>); 2],
    former: BTreeSet<[u8; 32]>,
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
        let (handshakes, uploads) = (Turns::new(), Turns::new());
        Arc::new(Self { me, keys, places, arrived: (arrive, arrived.into()), handshakes, uploads })
    }

    /// From now on it answers with the key `own`, and only to `former` and `present` keys, among which a node's later keys come later.
    pub fn set_keys(
        &self,
        own: &SigningKey,
        former: &[(NodeId, VerifyingKey)],
        present: &[(NodeId, VerifyingKey)],
    ) -> Result<(), UnusableKey> {
        let callers = [former, present].concat();
        let newest = BTreeMap::from_iter(callers.iter().copied());
        let earlier = callers.iter().copied().filter(|(node, key)| newest[node] != *key);
        let tokens = [newest.clone(), earlier.collect()]
            .map(|keys| (TokenKeys::new(self.me, own, keys.clone().into_iter()), keys));
        let placed =
            Vec::from_iter(tokens.iter().flat_map(|it| it.1.values()).map(VerifyingKey::to_bytes));
        self.places.lock().retain(|key, _| placed.contains(key));
        let tls = Tls::for_calls(own, callers.iter().copied())?;
        let former = former.iter().map(|(_, key)| key.to_bytes()).collect();
        *self.keys.lock() = Some(Arc::new(Keys { tls, tokens, former }));
        Ok(())
    }

    /// Waits for the next question.
    pub async fn next(&self) -> Call {
        self.arrived.1.lock().await.recv().await.expect("it holds a sender itself")
    }

    /// Puts `question`, with the key `own`, to whoever is at `address`, where the `expected` node and key were last known to be.
    /// Returns the key that was proven there, and an answer of at most `largest` bytes. Make only one call to
    /// a node at a time, since the next displaces it. This has no time limit.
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
            let (key, length) = read_head(&mut stream).await?;
            Ok((key, read_body(&mut stream, at_most(length, largest)?).await?))
        };
        Box::pin(call).await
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
        let (mut places, key) = (self.places.lock(), issuers[&token.dialer].to_bytes());
        let place = places.entry(key).or_insert_with(|| Place {
            newest_token: 0,
            rate: RateLimiter::new(Duration::ZERO),
            call: JoinSet::new(),
        });
        if token.time <= place.newest_token || !place.rate.try_spend(CALL_GAP) {
            return Some(caller);
        }
        let turns = keys.former.contains(&key).then(|| self.handshakes.clone());
        let serve = self.serve(caller);
        let call = async move {
            if let Some(turns) = turns {
                turns.take(FORMER_KEYS_GAP).await;
            }
            serve.await
        };
        (place.newest_token, place.call) = (token.time, JoinSet::from_iter([call]));
        None
    }

    pub(crate) fn serve(&self, caller: Caller) -> impl Future<Output = ()> + use<> {
        let (keys, arrive) = (self.keys.lock().clone(), self.arrived.0.clone());
        let uploads = self.uploads.clone();
        let call = Box::pin(async move {
            let keys = keys.ok_or(ErrorKind::NotConnected)?;
            let mut stream = timeout(CALL_TIME, caller.accept(&keys.tls)).await??;
            let (key, length) = timeout(CALL_TIME, read_head(&mut stream)).await??;
            let is_former = keys.former.contains(&key);
            at_most(length, if is_former { LARGEST_UPLOAD } else { LARGEST_QUESTION })?;
            if is_former && length > SHORT_QUESTION {
                uploads
                    .take(Duration::from_secs_f64(length as f64 / FORMER_KEYS_BYTES_PER_S))
                    .await;
            }
            let question = timeout(CALL_TIME, read_body(&mut stream, length)).await??;
            let (answer, answered) = oneshot::channel();
            _ = arrive.send(Call { key, question, answer }).await;
            let answer = async {
                let answer = tokio::select! {
                    answer = answered => answer.map_err(io::Error::other)?,
                    _ = stream.read_u8() => return Err(ErrorKind::ConnectionAborted.into()),
                };
                write(&mut stream, &answer).await?;
                stream.shutdown().await
            };
            timeout(CALL_TIME, answer).await?
        });
        async {
            if let Err(error) = call.await {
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

/// The key of the other end, and the length of its message.
async fn read_head(stream: &mut Stream) -> io::Result<([u8; 32], usize)> {
    let key = proven_key(stream.get_ref().1).ok_or(ErrorKind::PermissionDenied)?;
    Ok((key, stream.read_u32().await? as usize))
}

fn at_most(length: usize, largest: usize) -> io::Result<usize> {
    Ok((length <= largest).then_some(length).ok_or(ErrorKind::InvalidData)?)
}

async fn read_body(stream: &mut Stream, length: usize) -> io::Result<Bytes> {
    let mut message = Vec::new();
    if stream.take(length as u64).read_to_end(&mut message).await? < length {
        return Err(ErrorKind::InvalidData.into());
    }
    Ok(message.into())
}
