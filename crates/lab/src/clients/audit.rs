//! Reading every honest node's log once more, when all faults are over.
//!
//! Followers see the log as it is made. Only this shows what is left of it after kills, wipes,
//! roll-backs and thinning, and it does so whether or not the scenario has readers.
//!
//! A short log is read whole from every node. Of a long one, each node serves the first stretch,
//! the last, and every so many between. Honest nodes go in pairs that read the same stretches, so
//! that each reading has another to agree with, and different pairs read different ones.

use std::collections::BTreeSet;
use std::time::Duration;

use tidelog_client::{Client, Read, Reader, SlotContent};
use tidelog_core::{Position, Slot};
use tokio::time::{Instant, timeout};

use super::Scene;
use super::traffic::Traffic;
use crate::record::{Purpose, Reading, STRETCH_SLOTS, Stretch, Sum};
use crate::scenario::Node;

/// About this much is read from each node.
const BYTES_A_NODE: f64 = 256e6;

/// After this long, an audit skips to the last stretch.
const TIME_LIMIT: Duration = Duration::from_secs(20);

/// A node that serves nothing of its own prefix for this long has lost it.
const STALL_TIMEOUT: Duration = Duration::from_secs(30);

/// Audits the log of `node` up to `end`.
pub async fn audit(scene: &Scene, node: Node, client: Client, end: Slot) -> Reading {
    let mut reading = Reading { node, purpose: Purpose::Audit, ..Reading::default() };
    let mut cursor = Cursor::at(&client, Slot(0));
    let limit = Instant::now() + TIME_LIMIT;
    for number in sample(scene, node, end) {
        let slots = number * STRETCH_SLOTS..end.0.min((number + 1) * STRETCH_SLOTS);
        if Instant::now() > limit && slots.end < end.0 {
            continue;
        }
        if cursor.next != Slot(slots.start) {
            cursor = Cursor::at(&client, Slot(slots.start));
        }
        let (mut stretch, mut at_receipts) = (Stretch::default(), Sum::default());
        for due in slots.map(Slot) {
            let Some(SlotContent { slot, header, kind, time, valid, transactions, .. }) =
                cursor.read().await.map(|it| scene.opened(it))
            else {
                return Reading { unreadable: Some(number), ..reading };
            };
            if slot != due {
                return Reading { disorder: Some((due, slot)), ..reading };
            }
            stretch.add(slot, &header, kind, time, valid, &transactions);
            at_receipts += scene.tally.lock().at_receipts(slot, kind, time, &transactions);
        }
        reading.stretches.insert(number, Stretch { at_receipts: Some(at_receipts), ..stretch });
    }
    reading
}

fn sample(scene: &Scene, node: Node, end: Slot) -> BTreeSet<u64> {
    let scenario = &scene.stage.scenario;
    let stretches = end.0.div_ceil(STRETCH_SLOTS);
    let every = (Traffic::bytes(scenario) / BYTES_A_NODE).ceil().max(1.0) as u64;
    let honest = scenario.readable();
    let pairs = (honest.len() as u64 / 2).max(1);
    let pair = honest.partition_point(|&other| other < node) as u64 / 2 % pairs;
    let chosen = |number: &u64| number % every == pair % every;
    (0..stretches).filter(|number| chosen(number) || [0, stretches - 1].contains(number)).collect()
}

/// A raw read, slot by slot.
struct Cursor {
    reader: Reader,
    page: std::vec::IntoIter<SlotContent>,
    next: Slot,
}

impl Cursor {
    fn at(client: &Client, slot: Slot) -> Self {
        let from = Position { slot, index: 0 };
        // Following makes the library try again after a failure.
        let reader = client.read(Read { from, follow: true, verify: false, ..Read::default() });
        Self { reader, page: Vec::new().into_iter(), next: slot }
    }

    async fn read(&mut self) -> Option<SlotContent> {
        let fill = async {
            while self.page.len() == 0 {
                self.page = self.reader.next().await?.ok()?.slots.into_iter();
            }
            self.page.next()
        };
        let content = timeout(STALL_TIMEOUT, fill).await.ok()??;
        self.next = self.next.next();
        Some(content)
    }
}
