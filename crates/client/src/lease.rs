//! A payer's proof that the list of parties which it knows is still in force (rule Y8).
//!
//! Whoever is sent a batch can read it with the keys that it is sealed for, whether or not it ever
//! counts. A payer that is cut off cannot tell a handover from the lack of news. So validators give
//! [notice](Parties::NOTICE) before the parties change, and a payer sends only under a **lease**,
//! which lasts for that notice from a moment at which the epoch had not ended. Three things prove
//! such a moment:
//!
//! 1. The order proof of a batch that was signed then. It is free, and serves a busy payer.
//! 2. The word of a quorum, asked for then. That takes one round trip, and no slot.
//! 3. A barrier. That takes a save and a slot, and serves a payer that reaches no quorum.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use futures::FutureExt;
use futures::future::OptionFuture;
use futures::stream::{FuturesUnordered, StreamExt};
use parking_lot::Mutex;
use tidelog_api::{HandoversRequest, MAX_SMALL_RESPONSE_BYTES};
use tidelog_core::{NodeId, Parties, ValidatorId};
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use crate::Error;
use crate::connection::answered;
use crate::recent_head::prove_epoch_at;
use crate::validators::{ATTEMPT_TIMEOUT, Validators};

/// The share of a notice that is used, since clocks run at slightly different rates.
const SAFE_SHARE: f64 = 0.9;
/// The validators are asked when less than this is left.
const RENEW_AT: Duration = Duration::from_millis(750);
/// For how long after its last use the lease is kept up, so that the next batch need not wait.
const KEPT_FOR: Duration = Duration::from_secs(600);
/// The least time between two questions to one validator.
const ASK_AGAIN: Duration = Duration::from_millis(250);
/// The same after it has denied this client. Many clients are admitted only at home.
const ASK_DENIER_AGAIN: Duration = Duration::from_secs(60);
/// How long a batch waits for a quorum that seems to be there, before a barrier is ordered too.
const BARRIER_AFTER: Duration = Duration::from_secs(1);
/// How long a barrier may take before a further validator is asked for one.
const HEDGE_AFTER: Duration = Duration::from_secs(2);
/// How long the first barriers are awaited. A later one gets as long as all before it have taken.
const FIRST_PATIENCE: Duration = Duration::from_secs(60);
/// How often the lease is looked at while it is short.
const LOOK_EVERY: Duration = Duration::from_millis(50);

/// A reading of a [`Lease`]'s clock.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Moment(Duration);

impl Moment {
    fn plus(self, time: Duration) -> Self {
        Self(self.0 + time)
    }

    /// The end of a lease by a `notice` that began no earlier than this.
    fn plus_notice(self, notice: Duration) -> Self {
        self.plus(notice.min(Parties::NOTICE).mul_f64(SAFE_SHARE))
    }
}

/// Advances by the steady clock or the wall clock, whichever has run further. The first misses a
/// machine's sleep, and the second can be set back.
struct Clock {
    steady: Instant,
    wall: SystemTime,
    now: Moment,
}

impl Clock {
    fn read(&mut self, steady: Instant, wall: SystemTime) -> Moment {
        let passed = (steady - self.steady).max(wall.duration_since(self.wall).unwrap_or_default());
        *self = Self { steady, wall, now: self.now.plus(passed) };
        self.now
    }
}

struct Shared {
    clock: Mutex<Clock>,
    /// The client knows of every list of parties that comes into force before this.
    end: watch::Sender<Moment>,
    /// When it was last used, and the latest moment that it must come to cover.
    uses: Mutex<(Moment, Option<Moment>)>,
    is_short: Notify,
}

impl Shared {
    fn now(&self) -> Moment {
        let mut clock = self.clock.lock();
        clock.read(Instant::now(), SystemTime::now())
    }

    fn end(&self) -> Moment {
        *self.end.borrow()
    }

    fn extend(&self, end: Moment) {
        self.end.send_if_modified(|it| (end > *it).then(|| *it = end).is_some());
    }
}

/// A lease on the list of parties. It is renewed until all clones are gone.
#[derive(Clone)]
pub struct Lease {
    shared: Arc<Shared>,
    _renewer: Arc<AbortOnDropHandle<()>>,
}

impl Lease {
    pub(crate) fn start(validators: Validators) -> Self {
        let clock =
            Clock { steady: Instant::now(), wall: SystemTime::now(), now: Moment::default() };
        let (end, uses, is_short) = Default::default();
        let shared = Arc::new(Shared { clock: Mutex::new(clock), end, uses, is_short });
        let renewer = tokio::spawn(renew(shared.clone(), validators));
        Self { shared, _renewer: Arc::new(AbortOnDropHandle::new(renewer)) }
    }

    /// The present moment. The lease is kept up for a while after each call.
    pub fn now(&self) -> Moment {
        let now = self.shared.now();
        self.shared.uses.lock().0 = now;
        if self.shared.end() < now.plus(RENEW_AT) {
            self.shared.is_short.notify_one();
        }
        now
    }

    /// Takes note that a batch which was made after the moment `signed` has a verified order proof.
    pub fn note_ordered(&self, signed: Moment) {
        self.shared.extend(signed.plus_notice(Parties::NOTICE));
    }

    /// Returns once the client knows of every list of parties that was in force at `moment`.
    pub async fn cover(&self, moment: Moment) {
        if self.shared.end() <= moment {
            {
                let awaited = &mut self.shared.uses.lock().1;
                *awaited = Some(moment).max(*awaited);
            }
            self.shared.is_short.notify_one();
            _ = self.shared.end.subscribe().wait_for(|end| *end > moment).await;
        }
    }
}

/// What one validator has said in the client's epoch.
#[derive(Default)]
struct Word {
    /// It signs no change of parties before this.
    end: Moment,
    ask_again_at: Moment,
    is_being_asked: bool,
    has_failed: bool,
}

async fn renew(shared: Arc<Shared>, validators: Validators) {
    loop {
        let epoch = validators.epochs.newest();
        validators.within(epoch, renew_in(epoch, &shared, &validators)).await;
    }
}

async fn renew_in(epoch: u64, shared: &Shared, validators: &Validators) {
    let q = validators.thresholds().q;
    let candidates = Some(validators.candidates()).filter(|it| it.len() >= q).unwrap_or_default();
    let mut words = BTreeMap::from_iter(candidates.into_iter().map(|it| (it, Word::default())));
    let (mut questions, mut barrier, mut lacks_since) = (FuturesUnordered::new(), None, None);
    loop {
        let (now, end, (used, awaited)) = (shared.now(), shared.end(), *shared.uses.lock());
        let (is_lacking, due) = (awaited >= Some(end), now.plus(RENEW_AT));
        let is_wanted = is_lacking || (now < used.plus(KEPT_FOR) && !words.is_empty());
        for (&validator, word) in words.iter_mut().filter(|_| is_wanted && end < due) {
            if word.end < due && word.ask_again_at <= now && !word.is_being_asked {
                word.is_being_asked = true;
                questions
                    .push(ask(validators, validator, epoch).map(move |it| (validator, now, it)));
            }
        }
        lacks_since = is_lacking.then(|| lacks_since.unwrap_or(now));
        let has_quorum = words.values().filter(|it| !it.has_failed).count() >= q;
        if lacks_since.is_some_and(|since| !has_quorum || now >= since.plus(BARRIER_AFTER)) {
            barrier.get_or_insert_with(|| prove(shared, validators).boxed());
        }
        let pause = end.0.saturating_sub(due.0).max(LOOK_EVERY);
        tokio::select! {
            Some((validator, asked, answer)) = questions.next() => {
                let pause = match answer {
                    Err(Error::Denied { .. }) => ASK_DENIER_AGAIN,
                    _ => ASK_AGAIN,
                };
                let word = words.get_mut(&validator).expect("only these are asked");
                *word = Word {
                    end: answer.as_ref().map_or(word.end, |it| asked.plus_notice(*it).max(word.end)),
                    ask_again_at: asked.plus(pause),
                    is_being_asked: false,
                    has_failed: answer.is_err(),
                };
                let mut ends = Vec::from_iter(words.values().map(|it| it.end));
                shared.extend(*ends.select_nth_unstable(words.len() - q).1);
            }
            Some(end) = OptionFuture::from(barrier.as_mut()) => {
                shared.extend(end);
                barrier = None;
            }
            () = shared.is_short.notified() => {}
            () = sleep(pause), if is_wanted => {}
        }
        // A barrier that is no longer needed may hang at a validator that is away.
        barrier = barrier.filter(|_| awaited >= Some(shared.end()));
    }
}

/// For how long `validator` will sign no change of parties, if it is in `epoch`.
async fn ask(
    validators: &Validators,
    validator: ValidatorId,
    epoch: u64,
) -> Result<Duration, Error> {
    let source = NodeId(validator.0);
    let (stub, _) = validators.open_on(source, validators.lasting_connection(source));
    let mut stub = stub.max_decoding_message_size(MAX_SMALL_RESPONSE_BYTES);
    // The client fetches the proofs by itself when an answer names a later epoch.
    let call = stub.get_handovers(HandoversRequest { from_epoch: u64::MAX });
    let answer = answered(validator, ATTEMPT_TIMEOUT, call).await?.into_inner();
    // A release that gives no notice still says that the epoch has not ended there.
    let notice = answer.notice_ms.map_or(Parties::NOTICE, |it| Duration::from_millis(it.into()));
    let no_word = || Error::unavailable(validator, "it cannot say that the epoch goes on");
    Some(notice).filter(|it| answer.epoch == epoch && !it.is_zero()).ok_or_else(no_word)
}

/// The end of a lease by a barrier. However late that comes, it covers the uploads that were due when
/// it was asked for. So none is given up for another, and the patience has no bound.
async fn prove(shared: &Shared, validators: &Validators) -> Moment {
    let mut idle = VecDeque::from_iter(validators.voters().sources.into_iter().map(|it| it.0));
    let (began, mut open) = (Instant::now(), FuturesUnordered::new());
    loop {
        open.extend(idle.pop_front().map(|source| async move {
            let (asked, limit) = (shared.now(), began.elapsed().max(FIRST_PATIENCE));
            (source, prove_epoch_at(validators, source, limit).await.map(|()| asked))
        }));
        match timeout(HEDGE_AFTER, open.next()).await {
            Ok(Some((_, Ok(asked)))) => return asked.plus_notice(Parties::NOTICE),
            Ok(Some((source, Err(error)))) => {
                tracing::debug!(%error, "a barrier for the lease has failed");
                idle.push_back(source);
                sleep(ASK_AGAIN).await;
            }
            Ok(None) | Err(_) => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_clock_counts_a_machines_sleep_and_is_not_set_back() {
        let (steady, wall, s) = (Instant::now(), SystemTime::now(), Duration::from_secs);
        let mut clock = Clock { steady, wall, now: Moment::default() };
        assert_eq!(clock.read(steady + s(1), wall + s(60)), Moment(s(60)));
        assert_eq!(clock.read(steady + s(3), wall - s(60)), Moment(s(62)));
    }
}
