//! A token on a thread of its own, so that a device which hangs holds up only those who need a
//! signature. They are told that it is out of order after a failure, and after [`PATIENCE`].
//!
//! The thread signs batches before the proofs for new connections, which nodes can bring about.
//! With nothing to sign it tries the device by itself, so that a fault shows before a payment comes.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::BoxFuture;
use parking_lot::{Condvar, Mutex};
use tidelog_client::KeyHolder;
use tidelog_core::{Binding, Digest, Hasher, PayerProof, PayerPublicKey, Signature};
use tokio::sync::{oneshot, watch};

use crate::token::{Token, TokenError};
use crate::uri::KeyUri;

/// A call that takes longer counts as a fault, until it returns.
const PATIENCE: Duration = Duration::from_secs(5);
/// How often the time of a call is looked at.
const WATCH_EVERY: Duration = Duration::from_millis(250);
/// How often an idle device is tried, and how often one that has failed.
const TRY_EVERY: Duration = Duration::from_secs(5);
const TRY_AGAIN_EVERY: Duration = Duration::from_secs(1);
/// How long the end of the process waits for a call. Some modules crash if it ends during one.
const CLOSING: Duration = Duration::from_secs(1);

/// The owner of the thread. Dropping it ends all signing.
pub struct Device(Arc<Shared>);

/// The key in a device that has been found.
#[derive(Clone)]
pub struct DeviceKey {
    shared: Arc<Shared>,
    public: PayerPublicKey,
}

struct Shared {
    work: Mutex<Work>,
    changed: Condvar,
    health: watch::Sender<Health>,
}

#[derive(Default)]
struct Work {
    /// By [`Urgency`]. Each caller has one request, and those who have given up are dropped.
    requests: [VecDeque<Request>; 2],
    calling_since: Option<Instant>,
    is_closed: bool,
}

type Request = (Digest, oneshot::Sender<Signature>);

/// Its key, or why it is out of order.
type Health = Result<PayerPublicKey, TokenError>;

#[derive(Clone, Copy)]
enum Urgency {
    Batch,
    Proof,
}

impl Device {
    /// Loads the module, and waits for its first answer, or until that is overdue. It fails only
    /// for a mistake in `uri`, and goes on looking for a key that it has not found.
    pub async fn start(uri: KeyUri) -> Result<Self, TokenError> {
        let token = Token::new(uri)?;
        let health = watch::Sender::new(Err(TokenError("it has not answered yet".into())));
        let shared = Arc::new(Shared { work: Mutex::default(), changed: Condvar::new(), health });
        let mut first_answer = shared.health.subscribe();
        let signing = shared.clone();
        let thread =
            std::thread::Builder::new().name("hsm".into()).spawn(move || signing.run(token));
        thread.map_err(|error| TokenError(format!("cannot start a thread: {error}")))?;
        tokio::spawn(shared.clone().watch_calls());
        let device = Self(shared);
        _ = first_answer.changed().await;
        Ok(device)
    }

    /// What proves its key at the nodes' ports.
    pub fn holder(&self) -> Arc<dyn KeyHolder> {
        Arc::new(Holder(self.0.clone()))
    }

    /// Its key, once it has signed with that.
    pub async fn key(&self) -> DeviceKey {
        DeviceKey { shared: self.0.clone(), public: self.0.until_in_order().await }
    }

    /// Says why it is out of order, whenever it is.
    pub fn health(&self) -> watch::Receiver<Result<PayerPublicKey, TokenError>> {
        self.0.health.subscribe()
    }
}

impl Drop for Device {
    fn drop(&mut self) {
        let mut work = self.0.work.lock();
        work.is_closed = true;
        self.0.changed.notify_all();
        self.0.changed.wait_while_for(&mut work, |it| it.calling_since.is_some(), CLOSING);
    }
}

impl DeviceKey {
    /// The half that the charter lists.
    pub fn public(&self) -> PayerPublicKey {
        self.public
    }

    /// The signature on the `digest` of a batch, however long the device is out of order.
    pub async fn sign_batch(&self, digest: Digest) -> Signature {
        loop {
            self.shared.until_in_order().await;
            if let Some(signature) = self.shared.sign(digest, Urgency::Batch).await {
                return signature;
            }
        }
    }

    /// Why it is out of order, if it is.
    pub fn trouble(&self) -> Option<TokenError> {
        self.shared.health.borrow().clone().err()
    }
}

struct Holder(Arc<Shared>);

impl KeyHolder for Holder {
    fn prove(&self, binding: Binding) -> BoxFuture<'_, Option<PayerProof>> {
        Box::pin(async move {
            let public = self.0.health.borrow().clone().ok()?;
            Some(PayerProof::new(public, self.0.sign(binding.digest(), Urgency::Proof).await?))
        })
    }

    fn until_in_order(&self) -> BoxFuture<'static, ()> {
        let shared = self.0.clone();
        Box::pin(async move { _ = shared.until_in_order().await })
    }
}

impl Shared {
    async fn until_in_order(&self) -> PayerPublicKey {
        let mut health = self.health.subscribe();
        let health = health.wait_for(Result::is_ok).await.expect("it has the sender itself");
        health.clone().expect("that was waited for")
    }

    async fn sign(&self, digest: Digest, urgency: Urgency) -> Option<Signature> {
        let (mut health, (reply, signature)) = (self.health.subscribe(), oneshot::channel());
        health.borrow().as_ref().ok()?;
        {
            let requests = &mut self.work.lock().requests[urgency as usize];
            requests.retain(|(_, reply)| !reply.is_closed());
            requests.push_back((digest, reply));
        }
        self.changed.notify_all();
        tokio::select! {
            signature = signature => signature.ok(),
            _ = health.wait_for(Result::is_err) => None,
        }
    }

    async fn watch_calls(self: Arc<Self>) {
        while !self.work.lock().is_closed {
            tokio::time::sleep(WATCH_EVERY).await;
            let work = self.work.lock();
            if work.calling_since.is_some_and(|it| it.elapsed() > PATIENCE) {
                self.report(Err(TokenError(format!("it has not answered within {PATIENCE:?}"))));
            }
        }
    }

    fn run(&self, mut token: Token) {
        let (trial, mut pause) = (Hasher::new(b"tidelog/trial/").finish(), Duration::ZERO);
        let mut work = self.work.lock();
        loop {
            let is_idle =
                |it: &mut Work| !it.is_closed && it.requests.iter().all(VecDeque::is_empty);
            self.changed.wait_while_for(&mut work, is_idle, pause);
            if work.is_closed {
                // Unloading the module could coincide with its own end, as the process exits.
                return std::mem::forget(token);
            }
            let request = work.requests.iter_mut().find_map(VecDeque::pop_front);
            if request.as_ref().is_some_and(|(_, reply)| reply.is_closed()) {
                continue;
            }
            work.calling_since = Some(Instant::now());
            drop(work);
            let signed = token.sign(&request.as_ref().map_or(trial, |it| it.0).0);
            let health = signed.clone().and_then(|_| token.public());
            work = self.work.lock();
            work.calling_since = None;
            self.changed.notify_all();
            pause = if health.is_ok() { TRY_EVERY } else { TRY_AGAIN_EVERY };
            self.report(health);
            if let Some(((_, reply), signature)) = request.zip(signed.ok()) {
                _ = reply.send(signature);
            }
        }
    }

    fn report(&self, health: Health) {
        self.health.send_if_modified(|known| {
            let is_new = *known != health;
            match &health {
                _ if !is_new => {}
                Ok(_) => tracing::info!("the HSM signs with the payer's key"),
                Err(why) => tracing::error!("the HSM does not sign, so nothing is paid: {why}"),
            }
            *known = health;
            is_new
        });
    }
}
