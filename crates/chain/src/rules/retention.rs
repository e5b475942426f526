//! How far back a history must reach (rule X11). [`Horizon`] alone decides that: for an empty folder, at
//! each start, and whenever the chain promises more. Whatever is in doubt makes the history longer.

use std::collections::VecDeque;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidelog_core::{CountedBatch, KeyNumber, PayerHeader, Slot, Term};

use super::promise::{Promise, Statement, sayable, states_all};
use crate::data::Link;

/// The most batches that a writer has unanswered. Every copy relies on all others keeping to it.
pub const WINDOW: usize = 32;

/// For how long one copy is told to remember keys.
#[derive(Clone, Copy, Debug, Default)]
pub struct Retention {
    /// The least time from a key's outcome. If the chain has promised more, that holds instead.
    pub keep: Duration,
    /// The operator's word that `keep` holds for the whole account, whatever was promised. It is spent once the
    /// chain says so.
    pub lowers: bool,
    /// Whether the account may have keys from before its chain, which only an earlier release's outbox knows. Nothing
    /// in the log ties an outbox to an account, so that holds for every account of a log that had unsigned payments.
    pub has_earlier: bool,
    /// The operator's word that the signing keys below this copy's were secret before this slot.
    pub stolen_since: Slot,
    /// What this copy has of the account's keys from before its chain.
    pub outbox: Option<Outbox>,
}

/// The outbox of an earlier release, in a copy's folder.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Outbox {
    /// Whether nothing shows that it lacks keys.
    pub is_whole: bool,
    /// Whether it has payments yet to offer, which a copy of it may have paid anywhere in the chain.
    pub has_unpaid: bool,
}

/// Whose signed times a copy believes: those of `key` and later ones, and of earlier keys before `stolen_since`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Trust {
    /// The copy's signing key.
    pub key: KeyNumber,
    /// See [`Retention::stolen_since`].
    pub stolen_since: Slot,
}

impl Trust {
    /// Whether it believes every time that `other` believes.
    pub fn covers(self, other: Self) -> bool {
        self.key <= other.key && self.stolen_since >= other.stolen_since
    }
}

/// How far back a stored history reaches.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Reach {
    /// It has every batch from this slot on.
    pub first_slot: Slot,
    /// All keys before that were answered at least this long ago. That is unknown while it has no batch.
    pub age: Option<Duration>,
    /// What the chain has promised up to its tip.
    pub promised: Promise,
    /// Whether the account's whole chain would probably not fit into its folder.
    pub is_cramped: bool,
}

/// What a running copy must remember, and what it does remember.
#[derive(Clone, Debug)]
pub(crate) struct Horizon {
    key: KeyNumber,
    retention: Retention,
    reach: Reach,
    /// The time at which the age in `reach` held.
    aged_at: Duration,
    /// A history that has yet to be accepted or begun must have every batch from this slot on.
    floor: Option<Slot>,
    /// The retention at the end of the chain, while a folder that was empty or full reads up to there.
    keep_ahead: Option<Duration>,
    /// A batch that it has yet to read states a retention for all keys before this slot.
    stated_until: Slot,
}

impl Horizon {
    /// `floor` is the first slot that may hold one of the copy's pending keys.
    pub fn new(
        now: Duration,
        key: KeyNumber,
        retention: Retention,
        reach: Option<Reach>,
        floor: Option<Slot>,
    ) -> Self {
        let floor = floor.filter(|floor| reach.is_none_or(|it| it.first_slot > *floor));
        let reach = reach.unwrap_or_default();
        Self {
            key,
            retention,
            reach: Reach { promised: reach.promised.at(now), ..reach },
            aged_at: now,
            floor,
            keep_ahead: None,
            stated_until: Slot(0),
        }
    }

    /// Whether an empty folder may begin at the batch `counted`. A takeover may not say all that was promised.
    pub(super) fn may_begin_at(&self, counted: &CountedBatch, age: &Age) -> bool {
        let CountedBatch { header, slot, .. } = counted;
        let states = states_all(header) && !self.doubts(header.part.term.key, *slot);
        let is_stated = age.is_stated || states || self.lowers();
        is_stated && header.length > 0 && self.allows(*slot, age.get())
    }

    /// Whether the stated retention lets a history begin at `slot`, if all keys before that were answered `age` ago.
    fn allows(&self, slot: Slot, age: Duration) -> bool {
        slot == Slot(0)
            || (self.least_age().is_some_and(|it| age >= it)
                && self.floor.is_none_or(|it| slot <= it))
    }

    /// The age at which keys may be forgotten, if any may.
    pub fn least_age(&self) -> Option<Duration> {
        Some(self.keep()).filter(|_| !self.retention.outbox.is_some_and(|it| it.has_unpaid))
    }

    /// The slot from which no key may be forgotten at any age, since some have a retention that nobody has stated.
    pub fn unstated_from(&self) -> Option<Slot> {
        self.first_unstated().filter(|_| !self.lowers()).map(|it| it.max(self.stated_until))
    }

    /// The first slot that may have keys for which no retention is stated, or only one that may be a thief's.
    fn first_unstated(&self) -> Option<Slot> {
        let Promise { unstated_from, covered, .. } = self.reach.promised;
        let doubted = covered.filter(|it| it.by.is_some_and(|(key, slot)| self.doubts(key, slot)));
        doubted.map(|it| it.from).or(unstated_from)
    }

    /// Whether the history may lack such keys.
    pub fn lacks_unstated(&self) -> bool {
        self.unstated_from().is_some_and(|it| it < self.reach.first_slot)
    }

    /// Whether it reaches as far back as the stated retention and the pending keys require.
    pub fn is_old_enough(&self, now: Duration) -> bool {
        self.allows(self.reach.first_slot, self.age(now))
    }

    /// Whether the history that there is reaches far enough.
    pub fn is_reached(&self, now: Duration) -> bool {
        self.is_old_enough(now) && !self.lacks_unstated()
    }

    pub fn reach(&self, now: Duration) -> Reach {
        Reach { age: self.reach.age.map(|_| self.age(now)), ..self.reach }
    }

    /// The account's retention.
    pub fn keep(&self) -> Duration {
        let Retention { keep, lowers, .. } = self.retention;
        if lowers { keep } else { keep.max(self.keep_ahead.unwrap_or(self.promised_keep())) }
    }

    fn promised_keep(&self) -> Duration {
        let Promise { keep, lowered, .. } = self.reach.promised;
        let doubted = lowered.filter(|it| self.doubts(it.key, it.slot));
        doubted.map_or(keep, |it| it.from.max(keep))
    }

    pub fn lowers(&self) -> bool {
        self.retention.lowers
    }

    /// Whether the operator's word to lower would change what the chain has promised.
    fn must_lower(&self) -> bool {
        self.lowers()
            && (self.first_unstated().is_some() || self.promised_keep() > sayable(self.keep()))
    }

    /// Notes that it has read to the end of the chain.
    pub fn catch_up(&mut self) {
        (self.retention.lowers, self.keep_ahead) = (self.must_lower(), None);
    }

    /// Lets the `newest` batch lower the retention before it is read. A full folder would never get there.
    pub fn look_ahead(&mut self, newest: &CountedBatch) {
        let shown = Statement::shown_by(&newest.header);
        if let Some(shown) = shown.filter(|_| newest.header.part.term.key >= self.key) {
            self.keep_ahead = Some(shown.keep);
            if !shown.has_unstated {
                self.stated_until = newest.slot;
            }
        }
    }

    /// Whether the history may lack a pending key, which no waiting mends.
    pub fn lacks_pending(&self) -> bool {
        self.floor.is_some()
    }

    fn age(&self, now: Duration) -> Duration {
        let since = now.saturating_sub(self.aged_at);
        self.reach.age.map_or(Duration::ZERO, |age| age.saturating_add(since))
    }

    /// What a term of this copy must promise.
    fn promise(&self, now: Duration) -> Statement {
        let (Retention { has_earlier, lowers, .. }, known) = (self.retention, self.reach.promised);
        let has_expired =
            !has_earlier || known.expired_by >= Some(self.key) || self.age(now) >= self.keep();
        Statement {
            keep: sayable(self.keep()),
            expired_by: has_expired.then_some(self.key),
            has_unstated: self.first_unstated().is_some() && !lowers,
        }
    }

    /// Whether `term` promises just what this copy must.
    pub fn is_said_by(&self, now: Duration, term: Term) -> bool {
        Statement::of(term) == Some(self.promise(now)) && !self.must_lower()
    }

    /// Whether this copy promises more than others can learn from a chain that ends in `term`.
    pub fn has_news(&self, now: Duration, term: Option<Term>) -> bool {
        // An outbox begins the chain, since its keys age with that.
        term.map_or(self.retention.outbox.is_some(), |term| {
            Statement::of(term).is_some_and(|it| it.keep < self.promise(now).keep)
                || self.must_lower()
        })
    }

    /// The low bits of the counter with which this copy takes over.
    pub fn bits(&self, now: Duration) -> u64 {
        self.promise(now).bits(self.must_lower())
    }

    /// For how much longer applications may retry keys from before the chain that this copy lacks.
    pub fn lacks_earlier_for(&self, now: Duration) -> Option<Duration> {
        let has_them = self.retention.outbox.is_some_and(|it| it.is_whole);
        let lacks = self.promise(now).expired_by.is_none() && !has_them;
        lacks.then(|| self.keep().saturating_sub(self.age(now)))
    }

    /// Whether a thief may have signed a batch with `key`, if its slot is at most `slot`.
    pub(super) fn doubts(&self, key: KeyNumber, slot: Slot) -> bool {
        key < self.key && slot >= self.retention.stolen_since
    }

    /// Notes the newest `term` that an empty folder has proof of.
    pub fn hear(&mut self, term: Term) {
        self.reach.promised = self.reach.promised.after_term(term);
    }

    /// Notes that an empty folder begins at `first_slot`. The terms on its way are older than those that it has heard.
    pub fn refill(&mut self, now: Duration, first_slot: Slot) {
        self.begin(now, first_slot, None);
        self.keep_ahead = Some(self.promised_keep());
        self.reach.promised = self.reach.promised.read_again_from(first_slot);
    }

    /// Notes what the folder has left of the history.
    pub fn follow(&mut self, now: Duration, stored: Reach) {
        self.begin(now, stored.first_slot, stored.age);
        self.reach.is_cramped = stored.is_cramped;
    }

    fn begin(&mut self, now: Duration, first_slot: Slot, age: Option<Duration>) {
        (self.reach, self.aged_at, self.floor) =
            (Reach { first_slot, age, ..self.reach }, now, None);
    }

    /// Notes the next batch. The first one dates the beginning.
    pub fn extend(&mut self, now: Duration, link: &Link) {
        self.reach.promised = self.reach.promised.after(now, &link.proof, link.tip.is_own);
        if self.reach.age.is_none() {
            self.begin(now, self.reach.first_slot, Some(link.age));
        }
    }

    /// Gives up the history. The next one begins no later, so it has all that may settle a pending key.
    pub fn discard(&mut self) {
        let first_slot = self.reach.first_slot;
        self.floor = Some(self.floor.map_or(first_slot, |it| it.min(first_slot)));
        self.reach = Reach { promised: self.reach.promised, ..Reach::default() };
        self.keep_ahead = None;
    }

    pub fn set_outbox(&mut self, outbox: Outbox) {
        self.retention.outbox = Some(outbox);
    }
}

/// The least age of a batch, found by walking the chain backwards.
///
/// The next [`WINDOW`] batches do not count, since they may have been signed before it was answered.
#[derive(Clone, Debug, Default)]
pub(super) struct Age {
    counted: Duration,
    uncounted: VecDeque<Duration>,
    /// Whether a later batch that is believed states a retention for all keys before it.
    is_stated: bool,
}

impl Age {
    pub fn get(&self) -> Duration {
        self.counted
    }

    /// The age if the batch is a takeover, behind which nothing is signed until it is answered (rule X8).
    pub fn of_takeover(&self) -> Duration {
        self.uncounted.iter().fold(self.counted, |sum, elapsed| sum.saturating_add(*elapsed))
    }

    /// Turns the age of the batch with `header` into that of the batch before it.
    pub fn step_back(&mut self, header: &PayerHeader, is_doubted: bool) {
        self.is_stated |= states_all(header) && !is_doubted;
        let elapsed = if is_doubted { 0 } else { header.part.elapsed };
        self.uncounted.push_back(Duration::from_millis(elapsed));
        if self.uncounted.len() > WINDOW {
            let oldest = self.uncounted.pop_front().unwrap_or_default();
            self.counted = self.counted.saturating_add(oldest);
        }
    }
}
