//! How far back a history must reach (rule T6). [`Horizon`] alone decides that: where an empty
//! folder begins, what a full one may forget, and whether a stored one is long enough.

use std::time::Duration;

use tidelog_core::{Account, Beat, Cluster, Slot};

use super::ages::Age;

/// The retention that each charter of protocol 5 has stated for one account, oldest first, with the
/// first slot of its epoch. While there is none, no key may be forgotten.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Stated(pub Vec<(Slot, Duration)>);

impl Stated {
    /// What the charters that `cluster` knows say of `account`.
    pub fn of(cluster: &Cluster, account: Account) -> Self {
        let later = cluster.handovers().iter().map(|it| it.proof.block.end_slot());
        let epochs = [Slot(0)].into_iter().chain(later).zip(cluster.charters());
        let stating = epochs.filter(|(_, it)| it.terms().protocol.has_timestamps());
        Self(
            stating
                .map(|(slot, it)| (slot, it.terms().settings().key_retention.of(account)))
                .collect(),
        )
    }

    /// The retention of a key that counts now.
    pub fn present(&self) -> Duration {
        self.before(Slot(u64::MAX))
    }

    /// Whether a key that has counted at `slot`, with the beat `counted`, can have been forgotten
    /// by the beat `later`.
    pub fn has_outlived(&self, slot: Slot, counted: Beat, later: Beat) -> bool {
        Age { running: Duration::MAX, beat: counted }.least(later) >= self.before(slot.next())
    }

    /// The longest retention that a key before the slot `end` has. Each has the least that any
    /// charter has stated since it counted, so no charter makes a gateway need a key again.
    pub fn before(&self, end: Slot) -> Duration {
        let in_force = self.0.iter().rposition(|(first, _)| *first < end).unwrap_or(0);
        self.0[in_force..].iter().map(|(_, retention)| *retention).min().unwrap_or(Duration::MAX)
    }
}

/// Which keys an account has, and for how long they are kept.
#[derive(Clone, Debug, Default)]
pub struct Retention {
    /// What the charters say.
    pub stated: Stated,
    /// For how long this copy's applications retry. No charter that has stated less makes it lack
    /// a younger key, since a later one can raise the retention and let it take new keys again.
    pub needed: Duration,
    /// Whether the account may have keys from before its chain, which only an earlier release's
    /// outbox knows. Nothing in the log ties an outbox to an account, so that holds for every
    /// account of a log that had unsigned payments.
    pub has_earlier: bool,
    /// What this copy has of the account's keys from before its chain.
    pub outbox: Option<Outbox>,
}

impl Retention {
    /// For how long the keys before the slot `end` are kept.
    fn before(&self, end: Slot) -> Duration {
        self.stated.before(end).max(self.needed)
    }
}

/// The outbox of an earlier release, in a copy's folder.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outbox {
    /// It is taken to have all keys from before the chain.
    Whole,
    /// It may be a backup, or is damaged.
    Partial,
}

/// How old the keys are that precede a history. Before the first batch, those are an outbox's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Preceding {
    /// The history has no batch yet by which to date them.
    #[default]
    Undated,
    /// They are at least this old.
    Aged(Age),
    /// They have outlived their retention, which nothing can undo.
    Expired,
}

/// How far back a stored history reaches.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Reach {
    /// It has every batch from this slot on.
    pub first_slot: Slot,
    /// The keys before that.
    pub preceding: Preceding,
    /// Whether the account's whole chain would probably not fit into its folder.
    pub is_cramped: bool,
}

impl Reach {
    /// That of a history which has just begun at `first_slot`. No other than the first is chosen
    /// unless the keys before it have expired.
    pub fn beginning_at(first_slot: Slot) -> Self {
        let preceding = if first_slot == Slot(0) { Preceding::Undated } else { Preceding::Expired };
        Self { first_slot, preceding, is_cramped: false }
    }
}

/// What a running copy must remember, and what it does remember. Its times are running times.
#[derive(Clone, Debug)]
pub struct Horizon {
    retention: Retention,
    /// The highest beat that has been proven since the start. It is never stored: whoever has just
    /// verified a block also knows the charters of all earlier ones.
    beat: Beat,
    reach: Reach,
    /// The time at which the age in `reach` held.
    aged_at: Duration,
    /// A history that has yet to be accepted or begun must have every batch from this slot on.
    floor: Option<Slot>,
}

impl Horizon {
    /// `floor` is the first slot that may hold one of the copy's pending keys.
    pub(crate) fn new(
        now: Duration,
        retention: Retention,
        reach: Option<Reach>,
        floor: Option<Slot>,
    ) -> Self {
        let floor = floor.filter(|floor| reach.is_none_or(|it| it.first_slot > *floor));
        Self { retention, beat: Beat(0), reach: reach.unwrap_or_default(), aged_at: now, floor }
    }

    /// The retention of a key that counts now.
    pub fn retention(&self) -> Duration {
        self.retention.stated.present()
    }

    /// Whether a history may lack all batches before the slot `end`, if those have this `age`.
    pub fn may_lack(&self, end: Slot, age: Age) -> bool {
        let has_no_keys = end == Slot(0) && !self.retention.has_earlier;
        has_no_keys || self.life_left(end, age).is_zero()
    }

    /// Whether it may lack them as far as their `running` age goes.
    pub(super) fn has_outrun(&self, end: Slot, running: Duration) -> bool {
        running >= self.retention.before(end)
    }

    /// Whether an empty folder may begin at `slot`, if the batch there has this `age`.
    pub(super) fn may_begin_at(&self, slot: Slot, age: Age) -> bool {
        self.may_lack(slot, age) && self.floor.is_none_or(|it| slot <= it)
    }

    fn life_left(&self, end: Slot, age: Age) -> Duration {
        self.retention.before(end).saturating_sub(age.least(self.beat))
    }

    pub(crate) fn has_outbox(&self) -> bool {
        self.retention.outbox.is_some()
    }

    pub(crate) fn reach(&self, now: Duration) -> Reach {
        let Preceding::Aged(age) = self.reach.preceding else { return self.reach };
        let age = age.after(now.saturating_sub(self.aged_at));
        Reach { preceding: Preceding::Aged(age), ..self.reach }
    }

    /// For how much longer the keys that precede the history may be retried, if they still may.
    fn preceding_live_for(&self, now: Duration) -> Option<Duration> {
        let age = match self.reach(now).preceding {
            Preceding::Undated => Age::default(),
            Preceding::Aged(age) => age,
            Preceding::Expired => return None,
        };
        Some(self.life_left(self.reach.first_slot, age)).filter(|it| !it.is_zero())
    }

    /// For how much longer the history lacks batches whose keys may be retried. Only one that was
    /// begun before protocol 5 can.
    pub(crate) fn lacks_batches_for(&self, now: Duration) -> Option<Duration> {
        self.preceding_live_for(now).filter(|_| self.reach.first_slot > Slot(0))
    }

    /// For how much longer applications may retry keys from before the chain that this copy lacks.
    pub(crate) fn lacks_earlier_for(&self, now: Duration) -> Option<Duration> {
        let Retention { has_earlier, outbox, .. } = self.retention;
        let lacks_them = has_earlier && outbox != Some(Outbox::Whole);
        self.preceding_live_for(now).filter(|_| lacks_them)
    }

    /// Whether the history may lack a pending key, which no waiting mends.
    pub(crate) fn lacks_pending(&self) -> bool {
        self.floor.is_some()
    }

    /// Whether the history that there is reaches far enough.
    pub(crate) fn is_reached(&self, now: Duration) -> bool {
        !self.lacks_pending() && self.lacks_batches_for(now).is_none()
    }

    /// Whether it refuses keys until the log's beats show that others have expired.
    pub(crate) fn awaits_beats(&self, now: Duration) -> bool {
        self.reach.preceding != Preceding::Undated
            && self.lacks_batches_for(now).or(self.lacks_earlier_for(now)).is_some()
    }

    pub(crate) fn note_beat(&mut self, proven: Beat) {
        self.beat = self.beat.max(proven);
    }

    /// Notes how far back the history reaches, once it has begun or been accepted.
    pub(crate) fn follow(&mut self, now: Duration, reach: Reach) {
        (self.reach, self.aged_at, self.floor) = (reach, now, None);
    }

    /// Notes the `age` of the next batch. The first one dates the keys before the history.
    pub(crate) fn extend(&mut self, now: Duration, age: Age) {
        if self.reach.preceding == Preceding::Undated {
            self.follow(now, Reach { preceding: Preceding::Aged(age), ..self.reach });
        }
    }

    /// Gives up the history. The next one begins no later, so it has all that may settle a pending key.
    pub(super) fn discard(&mut self) {
        let first_slot = self.reach.first_slot;
        self.floor = Some(self.floor.map_or(first_slot, |it| it.min(first_slot)));
        self.reach = Reach::default();
    }

    pub(crate) fn set_stated(&mut self, stated: Stated) {
        self.retention.stated = stated;
    }

    pub(crate) fn set_outbox(&mut self, outbox: Outbox) {
        self.retention.outbox = Some(outbox);
    }
}
