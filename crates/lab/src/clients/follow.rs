//! A reader that follows one node's log from its start.
//!
//! It reads raw, like the audit, unless the scenario asks it to verify. Then it has a transaction
//! only once the library has verified it, and a wrong answer from an honest node fails the run.
//!
//! One follower on each machine is its *witness*: it also sums what stands at the positions of that
//! machine's receipts. A slot can be read before its receipts are in, so it holds slots for a
//! while. And it works out which payments should count.

use std::collections::VecDeque;

use tidelog_client::{Client, Read, SlotContent};
use tidelog_core::{Envelope, Position, Slot, SlotKind};
use tokio::sync::watch;

use super::Scene;
use super::payee::Reference;
use super::tally::second;
use super::traffic::Met;
use crate::record::{Reading, STRETCH_SLOTS, grown};
use crate::scenario::Node;

/// How much a witness holds back. A receipt that comes later still is left to the audit.
const HELD_BYTES: usize = 256 << 20;

/// A node that has a follower, and whether that verifies.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Followed {
    pub node: Node,
    pub verify: bool,
}

/// Follows `node` until `end` says where the log ends, and the follower has got there.
pub async fn follow(
    scene: &Scene,
    Followed { node, verify }: Followed,
    client: Client,
    witness: bool,
    end: watch::Receiver<Option<Slot>>,
) -> Reading {
    let mut follower = Follower {
        scene,
        reading: Reading { node, ..Reading::default() },
        held: witness.then(Held::default),
        reference: witness.then(Reference::default),
        readable: Met::default(),
        met: Met::default(),
        met_again: Met::default(),
    };
    let (next, reached) = watch::channel(Slot(0));
    tokio::select! {
        () = follower.read(client, verify, next) => {}
        () = scene.finished(node, end, reached) => {}
    }
    follower.release_down_to(0);
    let passed_over = follower.reference.as_ref().map(|it| it.passed_over);
    let Reference { counted, keys, .. } = follower.reference.unwrap_or_default();
    Reading { counted, passed_over, keys: keys.found, ..follower.reading }
}

struct Follower<'a> {
    scene: &'a Scene,
    reading: Reading,
    held: Option<Held>,
    reference: Option<Reference>,
    /// The transactions that it has met outside stale batches.
    readable: Met,
    met: Met,
    met_again: Met,
}

#[derive(Default)]
struct Held {
    slots: VecDeque<SlotContent>,
    bytes: usize,
}

impl Follower<'_> {
    async fn read(&mut self, client: Client, verify: bool, next: watch::Sender<Slot>) {
        let mut reader = client.read(Read { follow: true, verify, ..Read::default() });
        while let Some(page) = reader.next().await {
            let page = match page {
                Ok(page) => page,
                Err(error) => return self.scene.reader_failed(self.reading.node, &error),
            };
            for content in page.slots.into_iter().map(|it| self.scene.opened(it)) {
                let due = next.send_replace(content.slot.next());
                if content.slot != due {
                    self.reading.disorder = Some((due, content.slot));
                    return;
                }
                self.take(&content);
                if let Some(held) = &mut self.held {
                    held.bytes += weight(&content);
                    held.slots.push_back(content);
                }
                self.release_down_to(HELD_BYTES);
            }
        }
    }

    fn release_down_to(&mut self, bytes: usize) {
        let Some(held) = &mut self.held else { return };
        while let Some(content) = held.slots.pop_front_if(|_| held.bytes > bytes) {
            held.bytes -= weight(&content);
            let stretch = self.reading.stretches.entry(content.slot.0 / STRETCH_SLOTS).or_default();
            *stretch.at_receipts.get_or_insert_default() += self.scene.tally.lock().at_receipts(
                content.slot,
                content.kind,
                content.time,
                &content.transactions,
            );
        }
    }

    fn take(&mut self, content: &SlotContent) {
        let SlotContent { slot, header, kind, time, valid, transactions, .. } = content;
        let stretch = self.reading.stretches.entry(slot.0 / STRETCH_SLOTS).or_default();
        stretch.add(*slot, header, *kind, *time, *valid, transactions);

        let (traffic, now_ms) = (&self.scene.traffic, self.scene.now_ms());
        for (index, bytes) in (0..).zip(transactions) {
            let envelope = Envelope::parse(bytes.clone());
            let data = envelope.as_ref().map(Envelope::data);
            let label = traffic.recognise(data.as_ref().unwrap_or(bytes));
            if let Some((reference, envelope)) = self.reference.as_mut().zip(envelope) {
                reference.take(
                    self.scene,
                    Position { slot: *slot, index },
                    (*kind, *time),
                    &envelope,
                    label,
                );
            }
            let Some(label) = label else { continue };
            let (client, second) = (label.client as usize, second(label.due_ms));
            if *kind != SlotKind::Stale && self.readable.insert(label) {
                grown(&mut self.reading.readable, second)
                    .record(now_ms.saturating_sub(label.due_ms));
            }
            if !self.met.insert(label) && self.met_again.insert(label) {
                let load = traffic.sources()[client].load;
                *grown(grown(&mut self.reading.repeated, load), second) += 1;
            }
        }
    }
}

fn weight(content: &SlotContent) -> usize {
    let transactions = content.transactions.iter().map(|bytes| size_of_val(bytes) + bytes.len());
    size_of_val(content) + transactions.sum::<usize>()
}
