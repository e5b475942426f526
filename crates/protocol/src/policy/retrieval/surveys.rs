//! Asking the shards which slots they hold (rule U8).
//!
//! A coordinator keeps no map of that, so it has none to lose or to be wrong about. It asks for two
//! reasons, about one range at a time:
//!
//! - A *recount* gets the leaves of slots that shards hold and the coordinator lacks, as after the
//!   loss of its disk. Those slots are not dealt meanwhile.
//! - An *audit* goes through the whole log from its end, after a shard has restarted, left or been
//!   silent for long. It finds the slots that nobody holds.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use tidelog_core::{NodeId, Slot};

use super::shards::Shards;
use crate::policy::parameters::retrieval::dealing::{GONE, RECOUNT, UNLISTED};
use crate::wire::dealing::{Deal, SURVEY_SLOTS};

struct Survey {
    slots: Range<Slot>,
    is_recount: bool,
    awaited: BTreeSet<NodeId>,
    unheld: BTreeSet<Slot>,
    until: Duration,
}

impl Survey {
    fn deal(&self) -> Deal {
        Deal::Survey { slots: self.slots.clone(), with_leaves: self.is_recount }
    }
}

#[derive(Default)]
pub(super) struct Surveys {
    open: Option<Survey>,
    /// The slots that may be held, and have not been recounted.
    pub uncounted: Range<Slot>,
    /// The audit has yet to look below this slot.
    unaudited: Slot,
    /// Whether another audit follows. One that began anew at once might never reach old slots.
    pub is_audit_due: bool,
    /// Since when the audit has lacked the answer of a shard that runs.
    unlisted_since: Option<Duration>,
}

impl Surveys {
    /// What `shard` has been asked and has not answered.
    pub fn owed_by(&self, shard: NodeId) -> Option<Deal> {
        self.open.as_ref().filter(|it| it.awaited.contains(&shard)).map(Survey::deal)
    }

    pub fn handle_holds(&mut self, from: NodeId, slots: &Range<Slot>, held: &[Slot]) {
        if let Some(survey) = self.open.as_mut().filter(|it| it.slots == *slots) {
            survey.awaited.remove(&from);
            held.iter().for_each(|slot| _ = survey.unheld.remove(slot));
        }
    }

    /// Ends a survey and begins the next. The coordinator has the `retrieved` slots, and waits for
    /// those up to `wanted`. An audit goes on only if it `may_audit`. Returns the slots that it has
    /// found no shard to hold.
    pub fn poll(
        &mut self,
        now: Duration,
        shards: &Shards,
        (retrieved, wanted): (Range<Slot>, Slot),
        may_audit: bool,
        deals: &mut Vec<(NodeId, Deal)>,
    ) -> Vec<Slot> {
        let start = self.uncounted.start.max(retrieved.end);
        let recount = start..self.uncounted.end.min(wanted).min(start.plus(SURVEY_SLOTS as u64));
        self.ask_again(now, shards, deals);
        match self.open.take_if(|it| it.awaited.is_empty() || now >= it.until) {
            Some(ended) if ended.is_recount => self.uncounted.start = ended.slots.end,
            Some(ended) => {
                self.unaudited = ended.slots.start;
                return Vec::from_iter(ended.unheld);
            }
            // Payees may be waiting for a recount, so an audit makes way.
            None if !recount.is_empty() && self.open.as_ref().is_none_or(|it| !it.is_recount) => {
                let heard = shards.iter().filter(|(_, it)| it.is_heard(now));
                let (awaited, unheld) = (heard.map(|(id, _)| *id).collect(), BTreeSet::new());
                let until = now + RECOUNT;
                self.begin(
                    Survey { slots: recount, is_recount: true, awaited, unheld, until },
                    deals,
                );
            }
            None if self.open.is_none() && may_audit => {
                if self.unaudited <= retrieved.start && std::mem::take(&mut self.is_audit_due) {
                    self.unaudited = retrieved.end;
                }
                let end = self.unaudited.min(retrieved.end);
                let slots = end.minus(SURVEY_SLOTS as u64).max(retrieved.start)..end;
                if !slots.is_empty() {
                    let present = shards.iter().filter(|(_, it)| !it.is_gone);
                    let awaited = present.map(|(id, _)| *id).collect();
                    let (unheld, until) = ((slots.start.0..end.0).map(Slot).collect(), now + GONE);
                    self.begin(Survey { slots, is_recount: false, awaited, unheld, until }, deals);
                }
            }
            None => {}
        }
        Vec::new()
    }

    /// Keeps an audit open for a shard that runs. Its slots would otherwise be archived twice for good.
    fn ask_again(&mut self, now: Duration, shards: &Shards, deals: &mut Vec<(NodeId, Deal)>) {
        let Some(audit) = self.open.as_mut().filter(|it| !it.is_recount) else { return };
        audit.awaited.retain(|id| shards.get(id).is_some_and(|it| !it.is_gone));
        if audit.awaited.is_empty() {
            self.unlisted_since = None;
        } else if now >= audit.until && now < *self.unlisted_since.get_or_insert(now) + UNLISTED {
            audit.until = now + GONE;
            deals.extend(audit.awaited.iter().map(|id| (*id, audit.deal())));
        }
    }

    fn begin(&mut self, survey: Survey, deals: &mut Vec<(NodeId, Deal)>) {
        deals.extend(survey.awaited.iter().map(|id| (*id, survey.deal())));
        self.open = Some(survey);
    }

    /// How many of the `retrieved` slots have yet to be audited.
    pub fn unaudited(&self, retrieved: Range<Slot>) -> u64 {
        let end = if self.is_audit_due { retrieved.end } else { self.unaudited };
        end.minus(retrieved.start.0).0
    }
}
