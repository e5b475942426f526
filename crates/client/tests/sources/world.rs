//! Sources behind one link, which the open requests share equally. Each page holds one slot.

use std::time::Duration;

use tidelog_api::MAX_RESPONSE_BYTES;
use tidelog_client::sources::{Action, Failure, Plan, Role, Sources};
use tidelog_core::{NodeId, Slot};

const STEP: Duration = Duration::from_millis(50);
const STEPS_PER_SECOND: u64 = 20;
pub const LARGEST: u64 = MAX_RESPONSE_BYTES as u64;

pub const fn seconds(seconds: u64) -> Duration {
    Duration::from_secs(seconds)
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Conduct {
    Honest,
    /// It is silent for this long, and then honest.
    Late(Duration),
    Hangs,
    /// It sends this many bytes a second, which never make an answer.
    Trickles(u64),
    /// It sends such bytes as quickly as it can whenever another request is open, and else just enough to be heard.
    Jams,
    /// It pads each true page to this size.
    Pads(u64),
    /// It gives one true page in this time.
    JustInTime(Duration),
    /// It has each slot this long after the others.
    Lags(Duration),
    /// It gives this many true pages, and says that the log ends there.
    EndsAfter(u64),
    Fails(Failure),
}

#[derive(Clone, Debug)]
pub struct World {
    /// Mirrors are asked first, and have the first ids.
    pub mirrors: Vec<Conduct>,
    /// The first is home.
    pub validators: Vec<Conduct>,
    pub link_bytes_per_s: u64,
    pub page_bytes: u64,
    pub slots: u64,
    /// If set, the log grows by one slot in this time, and the read follows it.
    pub slot_every: Option<Duration>,
}

#[derive(Debug, Default)]
pub struct Outcome {
    pub gave_up: bool,
    pub took: Duration,
    /// For each slot: who gave it, and how long after it was in the log.
    pub slots: Vec<(usize, Duration)>,
    pub asked: Vec<usize>,
    pub most_open: usize,
    pub bytes: u64,
}

struct Stream {
    source: NodeId,
    conduct: Conduct,
    next: u64,
    pages: u64,
    /// When it was asked, or has last answered.
    since: Duration,
    total: u64,
    partial: u64,
}

impl World {
    pub fn of(validators: &[Conduct]) -> Self {
        Self {
            mirrors: Vec::new(),
            validators: validators.to_vec(),
            link_bytes_per_s: 10_000_000,
            page_bytes: 50_000,
            slots: 100,
            slot_every: None,
        }
    }

    /// How long the read takes if nothing else uses the link.
    pub fn ideal(&self) -> Duration {
        let steps = self.page_bytes.div_ceil(self.link_bytes_per_s / STEPS_PER_SECOND);
        STEP * (steps * self.slots) as u32
    }

    pub fn read(&self) -> Outcome {
        let (mut sources, mut open) = (Sources::new(&self.plan()), Vec::<Stream>::new());
        let mut outcome = Outcome::default();
        // As in the library, a plain read that lasts 10 s is told by a head where it may end.
        while (self.slot_every.is_none() && outcome.took < seconds(10))
            || (outcome.slots.len() as u64) < self.slots
        {
            assert!(outcome.took < seconds(200_000), "it never ends: {self:?}");
            match sources.poll(outcome.took) {
                Action::Ask(source) => {
                    assert!(open.iter().all(|it| it.source != source));
                    let conduct = [&self.mirrors[..], &self.validators].concat()[source.0 as usize];
                    let (next, since) = (outcome.slots.len() as u64, outcome.took);
                    open.push(Stream {
                        source,
                        conduct,
                        next,
                        pages: 0,
                        since,
                        total: 0,
                        partial: 0,
                    });
                    outcome.asked.push(source.0.into());
                    outcome.most_open = outcome.most_open.max(open.len());
                }
                Action::Cancel(source) => open.retain(|it| it.source != source),
                Action::Wait(until) => {
                    assert!(until > outcome.took);
                    outcome.took += STEP;
                    outcome.bytes += self.send(outcome.took, &mut open);
                    open.iter()
                        .for_each(|it| sources.handle_bytes(outcome.took, it.source, it.total));
                    open.retain_mut(|it| self.deliver(it, &mut sources, &mut outcome));
                }
                end => return Outcome { gave_up: end == Action::GiveUp, ..outcome },
            }
        }
        outcome
    }

    fn plan(&self) -> Plan {
        let mut roles = vec![Role::Mirror; self.mirrors.len()];
        roles.push(Role::Home);
        roles.resize(self.mirrors.len() + self.validators.len(), Role::Stranger);
        Plan {
            sources: (0..).map(NodeId).zip(roles).collect(),
            liars: (self.validators.len() - 1) / 3,
            retries: self.slot_every.is_some(),
            patience: self.slot_every.is_none().then_some(seconds(30)),
            deadline: None,
        }
    }

    fn due(&self, slot: u64) -> Duration {
        self.slot_every.unwrap_or_default() * (slot as u32 + 1)
    }

    /// How much `stream` would send in one step.
    fn offer(&self, now: Duration, stream: &Stream, is_alone: bool) -> u64 {
        let rest_from = |time: Duration| {
            let has_page = stream.next < self.slots && now >= time.max(self.due(stream.next));
            if has_page { self.page_bytes - stream.partial } else { 0 }
        };
        match stream.conduct {
            Conduct::Hangs | Conduct::Fails(_) | Conduct::EndsAfter(0) => 0,
            Conduct::Trickles(bytes_per_s) => bytes_per_s / STEPS_PER_SECOND,
            Conduct::Jams if is_alone => 50,
            Conduct::Jams => LARGEST,
            Conduct::Pads(bytes) => bytes - stream.partial,
            Conduct::Late(delay) if stream.pages == 0 => rest_from(stream.since + delay),
            Conduct::JustInTime(pause) => rest_from(stream.since + pause),
            Conduct::Lags(lag) => rest_from(self.due(stream.next) + lag),
            Conduct::Honest | Conduct::Late(_) | Conduct::EndsAfter(_) => rest_from(now),
        }
    }

    fn send(&self, now: Duration, open: &mut [Stream]) -> u64 {
        let (room, count) = (self.link_bytes_per_s / STEPS_PER_SECOND, open.len());
        let mut offers =
            Vec::from_iter(open.iter_mut().map(|it| (self.offer(now, it, count == 1), it)));
        offers.sort_by_key(|(offer, _)| *offer);
        let mut sent = 0;
        for (rank, (offer, stream)) in offers.into_iter().enumerate() {
            let bytes = offer.min((room - sent) / (count - rank) as u64);
            (stream.total, stream.partial) = (stream.total + bytes, stream.partial + bytes);
            sent += bytes;
        }
        sent
    }

    /// Tells the machine of the stream's outcome, if it has one. Returns whether it is still open.
    fn deliver(&self, stream: &mut Stream, sources: &mut Sources, outcome: &mut Outcome) -> bool {
        let (now, source) = (outcome.took, stream.source);
        let is_junk =
            matches!(stream.conduct, Conduct::Trickles(_) | Conduct::Jams | Conduct::Hangs);
        match stream.conduct {
            Conduct::Fails(failure) => sources.handle_failure(now, source, failure),
            Conduct::EndsAfter(pages) if stream.pages == pages => sources.handle_end(now, source),
            _ if stream.partial > LARGEST => sources.handle_failure(now, source, Failure::Lied),
            _ if is_junk => return true,
            _ if stream.next == self.slots => sources.handle_end(now, source),
            Conduct::Pads(bytes) if stream.partial < bytes => return true,
            _ if stream.partial < self.page_bytes => return true,
            _ => {
                // Every source says that it has all that is in the log.
                let claim =
                    self.slot_every.map_or(self.slots, |it| now.div_duration_f64(it) as u64);
                if sources.handle_answer(now, source, Slot(stream.next + 1), Slot(claim)) {
                    assert_eq!(stream.next, outcome.slots.len() as u64);
                    outcome.slots.push((source.0.into(), now - self.due(stream.next)));
                }
                (stream.next, stream.pages) = (stream.next + 1, stream.pages + 1);
                (stream.partial, stream.since) = (0, now);
                return true;
            }
        }
        false
    }
}

impl Outcome {
    #[track_caller]
    pub fn assert_complete(&self, world: &World, within: Duration) {
        let Self { gave_up, took, most_open, .. } = *self;
        let got = self.slots.len() as u64;
        assert!(!gave_up && got == world.slots, "it got {got} slots in {took:?}: {world:?}");
        assert!(took <= within, "it took {took:?}, and not {within:?}: {world:?}");
        assert!(most_open <= 3, "{world:?}");
    }
}
