//! One way to lie around the orderer, and what it is shown.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rand_chacha::ChaCha8Rng;
use tidelog_core::{
    Accounts, Batch, BlockNumber, Commitment, Digest, Fences, FullBlock, Handover, Header,
    HeaderPart, Signer, Thresholds, Timestamp, Tip, ValidatorId, ValidatorSet, View,
};
use tidelog_protocol::wire::Message;
use tidelog_protocol::{ClockReading, Event, Input, Outgoing, Setup};

use super::pool::Pool;

/// How one lie changes what goes into the orderer and what comes out.
pub(super) trait Strategy: Send {
    /// What the orderer gets to hear of `input`.
    fn hear(&mut self, _cx: &mut Context, input: Input) -> Option<Input> {
        Some(input)
    }

    /// What the world gets to hear of something that the orderer says.
    fn say(&mut self, _cx: &mut Context, outgoing: Outgoing) -> Option<Outgoing> {
        Some(outgoing)
    }

    /// Does what is due of its own accord.
    fn act(&mut self, _cx: &mut Context) {}
}

/// What a strategy can see and do.
pub(super) struct Context {
    pub setup: Setup,
    pub me: ValidatorId,
    pub thresholds: Thresholds,
    pub now: Duration,
    pub head: BlockNumber,
    /// That of its epoch.
    pub origin: Digest,
    /// Those of the newest block that it has seen.
    pub fences: Fences,
    /// Each lane's ordered tip, once it has seen a block.
    pub ordered: Vec<Tip>,
    /// The table in that block.
    pub accounts: Accounts,
    /// Its keys of the epoch before, and what has ended each epoch, once it has seen one end.
    pub former: Option<Arc<dyn Signer>>,
    pub handovers: Vec<Arc<Handover>>,
    /// The newest block, and the last of its epoch if that is known.
    pub block: Option<Arc<FullBlock>>,
    pub last: Option<BlockNumber>,
    pub rng: ChaCha8Rng,
    pub pool: Arc<Mutex<Pool>>,
    /// For the orderer, on top of what it hears.
    pub extra_inputs: Vec<Input>,
    /// For the client port, on top of what the orderer announces.
    pub events: Vec<Event>,
    /// The last reading of its machine's clock, and when that came.
    pub(super) clock: Option<(ClockReading, Duration)>,
    pub(super) sends: Vec<Outgoing>,
    pub(super) told: u64,
    pub(super) wake: Duration,
}

impl Context {
    pub fn peers(&self) -> impl Iterator<Item = ValidatorId> + use<> {
        let me = self.me;
        self.thresholds.validators().filter(move |peer| *peer != me)
    }

    pub fn is_liar(&self, id: ValidatorId) -> bool {
        self.pool.lock().liars.contains(id)
    }

    pub fn honest_peers(&self) -> Vec<ValidatorId> {
        let pool = self.pool.lock();
        self.peers().filter(|peer| !pool.liars.contains(*peer)).collect()
    }

    pub fn send(&mut self, to: impl IntoIterator<Item = ValidatorId>, message: impl Into<Message>) {
        let to: ValidatorSet = to.into_iter().collect();
        self.sends.push(Outgoing { to, message: message.into(), lazy: false });
    }

    /// What its machine's clocks show now, once it has been given a reading.
    pub fn reading(&self) -> Option<ClockReading> {
        let (last, since) = self.clock.map(|(last, at)| (last, self.now.saturating_sub(at)))?;
        Some(ClockReading { wall: last.wall.plus(since), uptime: last.uptime + since, ..last })
    }

    pub fn wall(&self) -> Timestamp {
        self.reading().map_or(Timestamp::at(self.now), |it| it.wall)
    }

    /// The header of a plain `batch` after `parent`, with the timestamp that it needs for votes.
    pub fn header(
        &self,
        parent: &Tip,
        batch: &Batch,
        commitment: Commitment,
        nonce: Digest,
    ) -> Header {
        let part = Some(HeaderPart::Plain(self.wall()));
        Header { part, ..Header::after(parent, batch, commitment, nonce) }
    }

    /// The timestamp that an honest fresh cut has in `view`.
    pub fn timestamp_in(&self, view: View) -> Timestamp {
        if self.setup.verifier.rules().has_leader(view) { self.wall() } else { Timestamp::NONE }
    }

    /// Counts one lie as told.
    pub fn count_lie(&mut self) {
        self.told += 1;
    }

    /// Whether `time` has come. If not, the strategy gets to act when it does.
    pub fn reached(&mut self, time: Duration) -> bool {
        if self.now < time {
            self.wake = self.wake.min(time);
        }
        self.now >= time
    }
}
