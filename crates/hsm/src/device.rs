//! A token on a thread of its own, so that a device which hangs holds up only those who need a
//! signature. They are told that it is out of order after a failure, and after [`PATIENCE`].
//!
//! The thread signs batches before the proofs for new connections, which nodes can bring about.
//! One signature serves all connections that wait, so each waits for at most three.
//! With nothing to sign it tries the device by itself, so that a fault shows before a payment comes.

use std::collections::VecDeque;
use std::path::PathBuf;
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
    /// Each caller has one request, and those who have given up are dropped.
    batches: Requests<Signature>,
    proofs: Requests<PayerProof>,
    calling_since: Option<Instant>,
    is_closed: bool,
}

type Requests<T> = VecDeque<(Digest, oneshot::Sender<T>)>;

/// Its key, or why it is out of order.
type Health = Result<PayerPublicKey, TokenError>;

/// What the next signature is for.
enum Job {
    Batch(Digest, oneshot::Sender<Signature>),
    Proofs(Vec<Digest>, Vec<oneshot::Sender<PayerProof>>),
    Trial,
}

impl Work {
    fn next_job(&mut self) -> Job {
        self.batches.retain(|(_, reply)| !reply.is_closed());
        self.proofs.retain(|(_, reply)| !reply.is_closed());
        if let Some((digest, reply)) = self.batches.pop_front() {
            return Job::Batch(digest, reply);
        }
        let count = self.proofs.len().min(PayerProof::MOST);
        let (connections, replies) = self.proofs.drain(..count).unzip();
        if count == 0 { Job::Trial } else { Job::Proofs(connections, replies) }
    }
}

impl Job {
    fn digest(&self) -> Digest {
        match self {
            Self::Batch(digest, _) => *digest,
            Self::Proofs(connections, _) => PayerProof::digest(connections),
            Self::Trial => Hasher::new(b"tidelog/trial/").finish(),
        }
    }

    fn answer(self, key: PayerPublicKey, signature: Signature) {
        match self {
            Self::Batch(_, reply) => _ = reply.send(signature),
            Self::Proofs(connections, replies) => {
                let proof = PayerProof { key, signature, connections };
                replies.into_iter().for_each(|it| _ = it.send(proof.clone()));
            }
            Self::Trial => {}
        }
    }
}

impl Device {
    /// Loads the module, and waits for its first answer, or until that is overdue. It fails only
    /// for a mistake in `uri`, and goes on looking for a key that it has not found. The `note`
    /// is that of [`Token::new`].
    pub async fn start(uri: KeyUri, note: Option<PathBuf>) -> Result<Self, TokenError> {
        let token = Token::new(uri, note)?;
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
            // It takes a signature however late, or a device that is always overdue would sign none.
            if let Ok(signature) = self.shared.request(digest, |it| &mut it.batches).await {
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
            let mut health = self.0.health.subscribe();
            health.borrow().as_ref().ok()?;
            tokio::select! {
                proof = self.0.request(binding.digest(), |it| &mut it.proofs) => proof.ok(),
                _ = health.wait_for(Result::is_err) => None,
            }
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

    /// Puts `digest` in a `queue`. No answer comes if the device fails.
    fn request<T>(
        &self,
        digest: Digest,
        queue: fn(&mut Work) -> &mut Requests<T>,
    ) -> oneshot::Receiver<T> {
        let (mut work, (reply, answer)) = (self.work.lock(), oneshot::channel());
        let queue = queue(&mut work);
        queue.retain(|(_, reply)| !reply.is_closed());
        queue.push_back((digest, reply));
        self.changed.notify_all();
        answer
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
        let mut pause = Duration::ZERO;
        let mut work = self.work.lock();
        loop {
            let is_idle =
                |it: &mut Work| !it.is_closed && it.batches.is_empty() && it.proofs.is_empty();
            let is_due = self.changed.wait_while_for(&mut work, is_idle, pause).timed_out();
            if work.is_closed {
                // Unloading the module could coincide with its own end, as the process exits.
                return std::mem::forget(token);
            }
            let job = work.next_job();
            if matches!(job, Job::Trial) && !is_due {
                continue;
            }
            work.calling_since = Some(Instant::now());
            drop(work);
            let signed = token.sign(&job.digest().0).and_then(|it| Ok((token.public()?, it)));
            work = self.work.lock();
            work.calling_since = None;
            self.changed.notify_all();
            pause = if signed.is_ok() { TRY_EVERY } else { TRY_AGAIN_EVERY };
            self.report(signed.clone().map(|(key, _)| key));
            if let Ok((key, signature)) = signed {
                job.answer(key, signature);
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
