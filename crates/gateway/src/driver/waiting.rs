//! Groups of requests that wait for their pending keys. A group is woken once, however many keys it has.

use std::collections::BTreeMap;

use tidelog_chain::{KeyHash, Number, Pending, Request};
use tokio::sync::oneshot;

use super::messages::{Fit, Settled};
use super::sequence::Sequence;
use crate::Error;
use crate::folder::{Folder, Record};

/// A request's place in its group, and what is pending under its key.
pub struct Waiter {
    pub place: usize,
    pub number: Number,
    pub pending: Request,
    pub fit: Fit,
}

struct Group {
    open: Vec<Waiter>,
    /// The lowest number among those.
    first: Number,
    settled: Vec<Settled>,
    sequence: Option<Sequence>,
    reply: oneshot::Sender<Vec<Settled>>,
}

#[derive(Default)]
pub struct Waiting(Vec<Group>);

impl Waiting {
    pub fn add(
        &mut self,
        open: Vec<Waiter>,
        sequence: Option<Sequence>,
    ) -> oneshot::Receiver<Vec<Settled>> {
        let (reply, receiver) = oneshot::channel();
        match lowest(&open) {
            Some(first) => self.0.push(Group { open, first, settled: Vec::new(), sequence, reply }),
            None => drop(reply.send(Vec::new())),
        }
        receiver
    }

    /// Follows the keys that have been `postponed` from one number to another, perhaps twice.
    pub fn renumber(&mut self, postponed: &BTreeMap<Number, Number>) {
        for group in self.0.iter_mut().take_while(|_| !postponed.is_empty()) {
            for waiter in &mut group.open {
                while let Some(&number) = postponed.get(&waiter.number) {
                    waiter.number = number;
                    group.sequence.iter().for_each(|it| it.push(number));
                }
            }
            group.first = lowest(&group.open).unwrap_or_default();
        }
    }

    /// Takes out the groups whose keys are all settled. If all new batches are this copy's, `own` has their records.
    /// Those come in the order in which the keys were taken, so few keys have to be looked up.
    pub fn settle(
        &mut self,
        pending: &Pending,
        folder: &Folder,
        own: Option<Vec<(KeyHash, Record)>>,
    ) -> Result<Self, Error> {
        let (in_order, mut own) = (own.is_some(), own.into_iter().flatten().peekable());
        for group in self.0.iter_mut().filter(|it| !in_order || pending.get(it.first).is_none()) {
            let ended = group.open.extract_if(.., |it| pending.get(it.number).is_none());
            for Waiter { place, pending: request, fit, .. } in ended {
                let record = match own.next_if(|(key, _)| *key == request.key()) {
                    Some((_, record)) => Some(record),
                    None => folder.get(request.key())?,
                };
                let differs = record.is_none_or(|it| request.differs_from(it.verdict));
                group.sequence.iter().filter(|_| differs).for_each(Sequence::stop);
                group.settled.push(Settled {
                    place,
                    fit,
                    record,
                    other: differs.then(|| request.into()),
                });
            }
            group.first = lowest(&group.open).unwrap_or_default();
        }
        Ok(Self(self.0.extract_if(.., |it| it.open.is_empty()).collect()))
    }

    /// Adds groups that were settled later.
    pub fn append(&mut self, mut later: Self) {
        self.0.append(&mut later.0);
    }

    /// Wakes the groups that [`settle`](Self::settle) has taken out.
    pub fn answer(mut self) {
        self.0.drain(..).for_each(|group| drop(group.reply.send(group.settled)));
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Drops the groups whose applications have hung up. Their keys stay pending.
    pub fn prune(&mut self) {
        self.0.retain(|it| !it.reply.is_closed());
    }
}

/// A failing disk can lose the keys that groups wait for. A stream whose application is slow to take
/// its answers has not learned of that yet, and would pay its later keys behind the gap.
impl Drop for Waiting {
    fn drop(&mut self) {
        self.0.iter().flat_map(|it| &it.sequence).for_each(Sequence::stop);
    }
}

fn lowest(waiters: &[Waiter]) -> Option<Number> {
    waiters.iter().map(|it| it.number).min()
}

#[cfg(test)]
mod tests {
    use tidelog_core::Envelope;

    use super::*;

    #[test]
    fn a_waiter_follows_a_key_that_one_round_postpones_twice() {
        let pending = Request::new(Envelope::payment(b"k/1", ["t"], b"10").unwrap());
        let mut waiting = Waiting::default();
        drop(waiting.add(vec![Waiter { place: 0, number: 0, pending, fit: Fit::Same }], None));
        waiting.renumber(&[(0, 5), (5, 9)].into());
        assert_eq!(waiting.0[0].first, 9);
    }

    #[test]
    fn a_sequence_stops_if_its_keys_are_left_without_an_outcome() {
        let pending = Request::new(Envelope::payment(b"k/1", ["t"], b"10").unwrap());
        let (mut waiting, open, answered) =
            (Waiting::default(), Sequence::default(), Sequence::default());
        let waiter = Waiter { place: 0, number: 0, pending, fit: Fit::Same };
        drop(waiting.add(vec![waiter], Some(open.clone())));
        drop(waiting.add(Vec::new(), Some(answered.clone())));
        drop(waiting);
        assert_eq!((open.is_stopped(), answered.is_stopped()), (true, false));
    }
}
