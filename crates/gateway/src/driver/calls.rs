//! Carries out the machine's [`Action`]s. Each call is a task, which verifies what its validator says.

use std::collections::HashMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::{StreamExt, stream};
use tidelog_chain::{Action, Answer, CallId, Question};
use tidelog_client::{Chains, Error};
use tidelog_core::{CarryEvent, DropReason, ValidatorId};
use tokio::runtime;
use tokio::sync::mpsc;
use tokio::task::AbortHandle;

use super::uploads::{Upload, Uploads};

/// News that can wait for the thread.
const NEWS: usize = 1024;
/// How often the log tells of validators that lie or refuse.
const WARN_EVERY: Duration = Duration::from_secs(60);

pub enum News {
    Event(CarryEvent),
    Answer(Answer),
    Failure(Error),
}

struct Call {
    task: AbortHandle,
    validator: ValidatorId,
    /// The machine has at most a window of batches on a stream.
    batches: Option<mpsc::UnboundedSender<Upload>>,
}

impl Drop for Call {
    fn drop(&mut self) {
        self.task.abort();
    }
}

/// Dropping it ends all calls.
pub struct Calls {
    chains: Chains,
    pub uploads: Uploads,
    runtime: runtime::Handle,
    open: HashMap<CallId, Call>,
    sender: mpsc::Sender<(CallId, News)>,
    news: mpsc::Receiver<(CallId, News)>,
    warned_at: Option<Instant>,
    trouble: Option<Arc<str>>,
}

impl Calls {
    pub fn new(chains: Chains, uploads: Uploads, runtime: runtime::Handle) -> Self {
        let (sender, news) = mpsc::channel(NEWS);
        Self {
            chains,
            uploads,
            runtime,
            open: HashMap::new(),
            sender,
            news,
            warned_at: None,
            trouble: None,
        }
    }

    /// What has last gone wrong with its batches, unless one has been ordered since.
    pub fn trouble(&self) -> Option<Arc<str>> {
        self.trouble.clone()
    }

    pub fn act(&mut self, action: Action) {
        let (chains, news) = (self.chains.clone(), self.sender.clone());
        match action {
            Action::Open(id, validator) => {
                tracing::trace!(call = id.0, %validator, "opens a stream");
                let (sender, batches) = mpsc::unbounded_channel();
                let task = self.runtime.spawn(async move {
                    let Err(error) = carry(&chains, validator, batches, id, &news).await;
                    drop(news.send((id, News::Failure(error))).await);
                });
                self.open.insert(
                    id,
                    Call { task: task.abort_handle(), validator, batches: Some(sender) },
                );
            }
            Action::Ask(id, validator, question) => {
                let task = self.runtime.spawn(async move {
                    let answer = ask(&chains, validator, question).await;
                    drop(news.send((id, answer.map_or_else(News::Failure, News::Answer))).await);
                });
                self.open.insert(id, Call { task: task.abort_handle(), validator, batches: None });
            }
            Action::Send(id, batch) => {
                if let Some(Call { batches: Some(batches), validator, .. }) = self.open.get(&id) {
                    let (height, bytes) =
                        (batch.header.part.context.map(|it| it.height), batch.bytes.len());
                    tracing::trace!(call = id.0, %validator, height, bytes, "sends a batch");
                    // If the stream has broken, news of that is under way.
                    let _ = batches.send(self.uploads.prepare(batch));
                }
            }
            Action::Close(id) => {
                if let Some(Call { batches: Some(_), validator, .. }) = &self.open.remove(&id) {
                    tracing::trace!(call = id.0, %validator, "closes a stream");
                }
            }
        }
    }

    /// Waits for news. This may be cancelled without loss.
    pub async fn next(&mut self) -> (CallId, News) {
        let news = self.news.recv().await.expect("it has a sender itself");
        self.note(news)
    }

    /// The news that has arrived.
    pub fn waiting(&mut self) -> impl Iterator<Item = (CallId, News)> {
        (0..self.news.len()).map_while(|_| self.news.try_recv().ok().map(|it| self.note(it)))
    }

    fn note(&mut self, (id, news): (CallId, News)) -> (CallId, News) {
        let Some(call) = self.open.get(&id) else { return (id, news) };
        let validator = call.validator;
        match &news {
            News::Failure(error) if call.batches.is_some() => {
                self.trouble = Some(error.to_string().into())
            }
            News::Event(CarryEvent::Dropped(_, why)) => {
                self.trouble = Some(dropped(validator, why).into())
            }
            News::Event(CarryEvent::Ordered(_, proof)) => {
                self.trouble = None;
                self.uploads.note_ordered(proof);
            }
            _ => {}
        }
        match &news {
            News::Event(CarryEvent::Dropped(
                _,
                why @ (DropReason::Invalid | DropReason::TooLarge),
            )) => {
                self.warn(dropped(validator, why));
            }
            News::Failure(error @ Error::FalseAnswer { .. }) => self.warn(error),
            // A gateway need not be on the access lists of others.
            News::Failure(error @ Error::Denied { .. })
                if validator == self.chains.candidates()[0] =>
            {
                self.warn(error);
            }
            News::Failure(error) => tracing::debug!("{error}"),
            News::Event(CarryEvent::Ordered(batch, proof)) => {
                let counts = proof.before.is_some();
                tracing::trace!(call = id.0, %validator, counts, "Ordered({batch:?}, {})", proof.slot);
            }
            News::Event(event) => tracing::trace!(call = id.0, %validator, "{event:?}"),
            News::Answer(_) => {}
        }
        if !matches!(news, News::Event(_)) {
            self.open.remove(&id);
        }
        (id, news)
    }

    fn warn(&mut self, trouble: impl std::fmt::Display) {
        if self.warned_at.is_none_or(|at| at.elapsed() >= WARN_EVERY) {
            self.warned_at = Some(Instant::now());
            tracing::warn!("{trouble}");
        }
    }
}

fn dropped(validator: ValidatorId, why: &DropReason) -> String {
    format!("validator {validator} has dropped a batch: {why}")
}

async fn carry(
    chains: &Chains,
    validator: ValidatorId,
    mut batches: mpsc::UnboundedReceiver<Upload>,
    id: CallId,
    news: &mpsc::Sender<(CallId, News)>,
) -> Result<std::convert::Infallible, Error> {
    let mut carrier = chains.carry(validator)?;
    let batches = stream::poll_fn(|context| batches.poll_recv(context));
    let mut batches = pin!(batches.then(|upload| upload.release(validator)));
    loop {
        tokio::select! {
            Some(batch) = batches.next() => carrier.send(batch?),
            event = carrier.next() => drop(news.send((id, News::Event(event?))).await),
        }
    }
}

async fn ask(chains: &Chains, validator: ValidatorId, question: Question) -> Result<Answer, Error> {
    Ok(match question {
        Question::List(query) => Answer::List(chains.list(validator, query).await?.map(Box::new)),
        Question::Order(slot) => Answer::Order(chains.order(validator, slot).await?.into()),
        Question::Batch(slot) => {
            let judged = chains.batch_among_many(validator, slot).await?;
            Answer::Batch(judged.order.into(), judged.batch)
        }
    })
}
