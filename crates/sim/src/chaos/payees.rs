//! A payee reads each topic from the mirrors by rule X15, while the lying ones collude.
//!
//! | promise | is broken if |
//! | --- | --- |
//! | true payments | it accepts a false list of an honest key, or any false list from fewer than `agree` liars |
//! | no dissent | it accepts what a mirror that it has heard contradicts, unless that is proven faulty |
//! | no false blame | it takes an honest mirror or key for faulty |
//! | served | it accepts nothing for a block that `agree` honest mirrors have |
//! | bounded | it fetches more batches and blocks than it finds culprits |

use rand::RngExt;
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;
use tidelog_core::merkle::{self, Tree};
use tidelog_core::{
    Ack, AttestedPage, AttestedStream, Attester, Batch, BlockPart, ChainLink, ClaimedSlot, Culprit,
    FullBlock, Mark, NodeId, Payee, Ruling, Signers, Slot, SlotKind, Stance, TopicIndex,
};
use tidelog_node::port;
use tidelog_protocol::retrieval::Storage;

use crate::counting::TOPICS;
use crate::lies::invented_payments;
use crate::vault::mirror_key as key;
use crate::world::World;

/// What one mirror says that each slot of a block lists.
type Report = (NodeId, Vec<TopicIndex>);

pub(super) fn read_every_topic(world: &mut World) {
    let attester =
        |id| Attester { id, name: format!("{id}"), key: key(id).verifying_key().to_bytes() };
    for topic in TOPICS {
        let agree = world.rng.random_range(1..=world.shape.mirrors);
        let signers = Signers::new(world.shape.mirror_ids().map(attester).collect(), agree);
        let mut reader =
            Reader { payee: Payee::new(signers.expect("they differ")), topic, fetched: 0 };
        // Liars that are caught at once would never get to the blocks where a payer helps them.
        let odds = super::draw::one_of(&mut world.rng, [0.0, 0.05, 0.5]);
        let mut next = Slot(0);
        while next < world.audit.ordered {
            let stores = world.mirrors.iter().filter_map(|it| it.process.as_ref());
            let full = stores.into_iter().find_map(|it| it.stores.block_of(next));
            next = full.as_ref().map_or(next.next(), |it| it.block.end_slot());
            full.inspect(|full| reader.read(world, full, odds));
        }
        reader.check_culprits(world);
    }
}

fn tree(indexes: &[TopicIndex]) -> Tree {
    Tree::new(indexes.iter().map(|it| merkle::leaf(&it.root().0)).collect())
}

fn indexes(full: &FullBlock, batches: &[Option<Batch>]) -> Vec<TopicIndex> {
    let kinds = full.slots().filter_map(|(slot, _)| full.kind(slot));
    kinds
        .zip(batches)
        .map(|(kind, it)| {
            TopicIndex::of(&it.clone().unwrap_or_default(), kind, full.block.slot_time())
        })
        .collect()
}

/// The batches of a block, if this mirror has them all.
fn batches_at(world: &World, id: NodeId, full: &FullBlock) -> Option<Vec<Option<Batch>>> {
    let stores = &world.mirror(id).process.as_ref()?.stores;
    full.slots().map(|(slot, _)| Some(stores.read(slot)?.batch)).collect()
}

/// The liars' story. They back every root that a thief has falsely signed, and hide or invent other
/// payments with these `odds`.
fn falsify(
    full: &FullBlock,
    truth: &[Option<Batch>],
    odds: f64,
    rng: &mut ChaCha8Rng,
) -> Vec<Option<Batch>> {
    let tell = |((slot, _), batch): ((Slot, _), &Option<Batch>)| {
        let invented = |_| TopicIndex::signed(&invented_payments());
        match full.mark(slot) {
            Some(mark) if mark.topics == invented(mark.account).root() => Some(invented_payments()),
            _ if rng.random_bool(odds) => rng.random::<bool>().then(invented_payments),
            _ => batch.clone(),
        }
    };
    full.slots().zip(truth).map(tell).collect()
}

struct Reader {
    payee: Payee,
    topic: &'static str,
    fetched: usize,
}

impl Reader {
    fn read(&mut self, world: &mut World, full: &FullBlock, odds: f64) {
        let Some(truth) = world.shape.mirror_ids().find_map(|id| batches_at(world, id, full))
        else {
            return;
        };
        let story = falsify(full, &truth, odds, &mut world.rng);
        let report = |id| match world.shape.lying_mirrors.contains(&id) {
            true => Some((id, indexes(full, &story))),
            false => Some((id, indexes(full, &batches_at(world, id, full)?))),
        };
        let mut reports = Vec::from_iter(world.shape.mirror_ids().filter_map(report));
        reports.shuffle(&mut world.rng);

        let (liars, agree) = (world.shape.lying_mirrors.len(), self.payee.signers().agree());
        let Some(slots) =
            reports.iter().find_map(|it| self.try_source(world, full, it, &reports, &truth))
        else {
            assert!(
                reports.len() - liars < agree,
                "served: nothing for block {}",
                full.block.number
            );
            return world.audit.chains.note("payee-unserved");
        };
        for (accepted, index) in slots.iter().zip(indexes(full, &truth)) {
            if accepted.payments != index.prove(self.topic.as_bytes()).payments {
                let is_stolen =
                    |it: Mark| world.audit.chains.stolen.contains(&(it.account, it.key));
                let is_excused = liars >= agree && full.mark(accepted.slot).is_none_or(is_stolen);
                assert!(is_excused, "true payments: a payee has accepted {accepted:?}");
                world.audit.chains.note(if accepted.kind == SlotKind::Legacy {
                    "payee-misled-unsigned"
                } else {
                    "payee-misled-by-payer"
                });
            } else if !accepted.payments.is_empty() {
                world.audit.chains.note("payee-paid");
            }
        }
    }

    /// What the payee accepts of the page that `source` serves. The attestations come one by one.
    fn try_source(
        &mut self,
        world: &World,
        full: &FullBlock,
        (source, served): &Report,
        reports: &[Report],
        truth: &[Option<Batch>],
    ) -> Option<Vec<ClaimedSlot>> {
        let (verifier, topic, first) =
            (world.verifier(), self.topic.as_bytes(), full.block.first_slot);
        let ack = |signer| Ack {
            signer,
            signature: world
                .truth
                .epochs
                .keys(verifier.epoch())
                .signer(signer)
                .sign(&full.block.statement()),
            epoch: verifier.epoch(),
        };
        let acks =
            verifier.thresholds().validators().take(verifier.thresholds().f + 1).map(ack).collect();
        let proofs = served.iter().map(|it| it.prove(topic));
        let part = BlockPart::new((&ChainLink::of(full), &tree(served)), first, topic, proofs)?;
        let page = AttestedPage { blocks: vec![full.block], acks, parts: vec![part] };
        let mut claim =
            AttestedStream::default().verify(verifier, first, topic, page).ok()?.pop()?;
        let mut unheard = reports.iter();
        loop {
            match self.payee.rule(*source, &claim) {
                Ruling::Accept => {
                    let mut signers = self.payee.signers().iter();
                    let dissenter =
                        signers.find(|it| self.payee.stance(it.id, &claim) == Stance::Dissents);
                    assert!(
                        dissenter.is_none(),
                        "no dissent: {dissenter:?} contradicts slot {first}"
                    );
                    return Some(claim.take_slots());
                }
                Ruling::Refuse => return None,
                Ruling::Judge(slot) => {
                    self.payee.judge(
                        *source,
                        &claim,
                        slot,
                        truth[(slot.0 - first.0) as usize].as_ref(),
                    );
                    self.fetched += 1;
                    assert!(
                        self.fetched <= self.payee.culprits().len(),
                        "bounded: slot {slot} is fetched in vain"
                    );
                }
                Ruling::JudgeBlock => {
                    for slot in self.payee.contested_slots() {
                        let batch = truth[(slot.0 - first.0) as usize].as_ref();
                        self.payee.judge_contested(slot, full.kind(slot)?, batch);
                    }
                    self.fetched += 1;
                    assert!(
                        self.fetched <= self.payee.culprits().len(),
                        "bounded: the block of slot {first} is fetched in vain"
                    );
                }
                Ruling::Wait => {
                    let (id, indexes) = unheard.next()?;
                    let word = port::AttestingKey::new(key(*id), verifier)
                        .attest(&full.block, tree(indexes).root());
                    claim.hear(
                        verifier,
                        self.payee.signers().iter().find(|it| it.id == *id)?,
                        &word,
                    );
                }
            }
        }
    }

    fn check_culprits(&self, world: &mut World) {
        for (culprit, slot) in self.payee.culprits() {
            let (is_guilty, what) = match *culprit {
                Culprit::Node(id) => (world.shape.lying_mirrors.contains(&id), "mirror-convicted"),
                Culprit::Key(account, key) => {
                    (world.audit.chains.stolen.contains(&(account, key)), "key-convicted")
                }
            };
            assert!(is_guilty, "no false blame: slot {slot} is held against {culprit:?}");
            world.audit.chains.note(what);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tidelog_core::Account;

    use super::*;
    use crate::lies::Lie;
    use crate::payers::{self, FIRST_KEY};
    use crate::{Cluster, Shape};

    /// Amid the faults of a random history hardly any of a thief's batches count, so here nothing else fails.
    #[test]
    fn a_payee_convicts_a_thief_whose_false_topics_lying_mirrors_back() {
        let lying_mirrors = vec![NodeId(4), NodeId(5)];
        let mut shape = Shape { mirrors: 3, lying_mirrors, ..Shape::of(4).with_liar(0) };
        shape.rules.payers = payers::list(1);
        let mut cluster = Cluster::of(shape);
        cluster.world.audit.chains.stolen.insert((Account(0), FIRST_KEY));
        cluster.world.liars.steal(payers::signer(cluster.world.verifier(), Account(0), FIRST_KEY));
        cluster.run_for_blocks(1, 2).lie(0, [Lie::ForgeBatches]).run_for(Duration::from_secs(20));
        cluster.lie(0, []).run_until_mirrored();
        (0..10).for_each(|_| read_every_topic(&mut cluster.world));
        let seen = &cluster.world.audit.chains.seen;
        assert!(seen.get("key-convicted") > Some(&5), "{seen:?}");
    }
}
