//! A reader of payments, as a firm would run it: the library verifies them.
//!
//! It adds up what the library returns. The verdict holds that against the [`Reference`], which picks the
//! payee's payments out of a raw read from slot 0, without the library's index of topics.

use std::collections::BTreeMap;

use bytes::Bytes;
use tidelog_client::{Client, Entry, Options, Origin, Select};
use tidelog_core::{Account, Envelope, Position, Signers, Slot, SlotKind, SlotTime, ValidatorId};
use tokio::sync::watch;

use super::keys::KeyChecker;
use super::tally::second;
use super::traffic::{Label, topic_name};
use super::{Access, Scene, parties};
use crate::record::{Fate, Payee, STRETCH_SLOTS, Sum, grown};
use crate::scenario::{Node, PayeeTerms, Scenario};

/// The client of the scenario's `reader` at `node`. One that relies on checkpoints keeps to that node.
/// It has only the view key of its topic, if it reads one.
pub fn client(
    scenario: &Scenario,
    access: &Access,
    (reader, node): (usize, Node),
) -> anyhow::Result<Client> {
    let members = &scenario.membership;
    let (named, is_mirror) = (&scenario.readers[reader].signers, members.is_mirror(node));
    let mut view_keys = parties::payees(scenario);
    let own = scenario.payees().find(|(it, ..)| *it == reader);
    if let Some(topic) = own.and_then(|(_, terms, _)| terms.topic) {
        view_keys.retain(|key| key.party == topic_name(topic));
    }
    if named.is_none() && !is_mirror {
        return Ok(access.client(Options { view_keys, ..access.keeping_to(node) })?);
    }
    let signers = named.as_ref().map(|it| {
        let names =
            Vec::from_iter(it.nodes.iter().filter_map(|it| Some(members.id(*it)?.0.to_string())));
        Signers::named(&access.cluster, &names, Some(it.agree))
    });
    let mirrors = access.cluster.mirrors.clone();
    let mirror = mirrors.iter().find(|it| Some(it.node.id) == members.id(node));
    Ok(access.client(Options {
        home: members.seat(node).unwrap_or(ValidatorId(node % members.seats)),
        failover: is_mirror,
        mirror: mirror.map(|it| it.node.operator.name.clone()),
        signers: signers.transpose()?,
        mirrors: mirrors.clone(),
        view_keys,
        ..Options::default()
    })?)
}

/// Follows the payments that the scenario's `reader` selects, until it has got to the log's `end`.
pub async fn read(
    scene: &Scene,
    (reader, node): (usize, Node),
    terms: PayeeTerms,
    client: Client,
    end: watch::Receiver<Option<Slot>>,
) -> Payee {
    let from_ms = terms.from.as_millis() as u32;
    scene.sleep_until(from_ms).await;
    let from = Slot(scene.tally.lock().saved_end.0 / STRETCH_SLOTS * STRETCH_SLOTS);
    let mut payee = Payee { reader, node, from, next: from, ..Payee::default() };
    let (next, reached) = watch::channel(from);
    let topic = terms.topic.map(|topic| Bytes::from(topic_name(topic)));
    let mut entries = client.entries(Select { from, topic, follow: true, ..Select::default() });
    let read = async {
        let mut received = 0;
        while let Some(page) = entries.next().await {
            let page = match page {
                Ok(page) => page,
                Err(error) => return scene.reader_failed(node, &error),
            };
            let now_ms = scene.now_ms();
            for Entry { position, origin, transaction, .. } in &page.entries {
                let Origin::Payer { account, envelope: payment, .. } = origin else { continue };
                let Some(Label { due_ms, .. }) = scene.traffic.recognise(&payment.data()) else {
                    continue;
                };
                add(&mut payee.counted, *position, *account, payment);
                *grown(&mut payee.payment_bytes, second(now_ms)) += transaction.len() as u64;
                if due_ms >= from_ms {
                    grown(&mut payee.latency, second(due_ms)).record(now_ms.saturating_sub(due_ms));
                }
            }
            let total = client.traffic().iter().map(|it| it.received_bytes).sum();
            *grown(&mut payee.received_bytes, second(now_ms)) += total - received;
            (received, payee.next) = (total, page.next);
            next.send_replace(page.next);
        }
    };
    tokio::select! {
        () = read => {}
        () = scene.finished(node, end, reached) => {}
    }
    // The seed says what was due on all machines.
    for source in scene.traffic.sources() {
        let labels = source.arrivals(&scene.stage.scenario).map(|arrival| arrival.label);
        for label in labels.filter(|it| it.due_ms >= from_ms && selects(scene, terms, *it)) {
            *grown(&mut payee.due, second(label.due_ms)) += 1;
        }
    }
    payee
}

fn selects(scene: &Scene, terms: PayeeTerms, label: Label) -> bool {
    scene.traffic.topic(label).is_some_and(|topic| terms.topic.is_none_or(|it| it == topic))
}

fn add(sums: &mut BTreeMap<u64, Sum>, position: Position, account: Account, payment: &Envelope) {
    let stretch = sums.entry(position.slot.0 / STRETCH_SLOTS).or_default();
    *stretch += Sum::of_envelope(position, account, payment, Fate::Counts);
}

/// Works out what each reader of payments should count, and checks the keys.
#[derive(Default)]
pub struct Reference {
    /// As in [`Reading::counted`](crate::record::Reading::counted).
    pub counted: BTreeMap<usize, BTreeMap<u64, Sum>>,
    /// The envelopes that mean nothing.
    pub passed_over: u64,
    /// What gateways have made of their applications' keys.
    pub keys: KeyChecker,
}

impl Reference {
    /// Takes the next envelope in the log, with the `label` that its data has.
    pub fn take(
        &mut self,
        scene: &Scene,
        position: Position,
        (kind, time): (SlotKind, SlotTime),
        envelope: &Envelope,
        label: Option<Label>,
    ) {
        let fate = Fate::of(envelope, time);
        let Some(account) = kind.account().filter(|_| fate != Fate::Void) else {
            self.passed_over += 1;
            return;
        };
        self.keys.take(&scene.traffic, position, account, envelope.key());
        if fate == Fate::Expired {
            self.keys.found.expired += Sum::of_key(envelope.key());
            return;
        }
        for (reader, terms, _) in scene.stage.scenario.payees() {
            if label.is_some_and(|label| selects(scene, terms, label)) {
                add(self.counted.entry(reader).or_default(), position, account, envelope);
            }
        }
    }
}
