//! The signed batches that [`Lie::ForgeBatches`](super::Lie::ForgeBatches) puts into the liar's lane.

use std::sync::Arc;

use rand::RngExt;
use rand::seq::{IndexedRandom, IteratorRandom};
use tidelog_core::{
    Account, Batch, Counting, Digest, Encoding, Envelope, KeyNumber, PayerHeader, PayerSigner,
    Placement, SignedBatch,
};

use super::false_clock::any_timestamp;
use super::miscoding::{Flaws, Miscoding, misframe};
use super::strategy::Context;
use crate::counting::TOPICS;

/// A payer's header, and how to code the batch that goes with it.
pub(super) struct Forged {
    pub header: PayerHeader,
    pub batch: Batch,
    /// If the chunks are not simply those of the batch.
    pub miscoding: Option<Arc<Miscoding>>,
}

/// A thief's batch, or an overheard one in any order, as it is or with one field changed. `junk` is any batch.
pub(super) fn forge(cx: &mut Context, junk: &Batch) -> Option<Forged> {
    if let Some((header, coding)) = cx.pool.lock().planted.clone() {
        return Some(Forged { header, batch: coding.batch().clone(), miscoding: Some(coding) });
    }
    let (stolen, known) = {
        let pool = cx.pool.lock();
        // The newest race with their originals.
        let among = if cx.rng.random() { 3 } else { usize::MAX };
        let known = pool.signed_batches.iter().take(among).choose(&mut cx.rng).cloned();
        (pool.stolen.choose(&mut cx.rng).cloned(), known)
    };
    if let Some(signer) = stolen.filter(|_| cx.rng.random()) {
        return Some(steal(cx, &signer, junk));
    }
    let SignedBatch { mut header, bytes } = known?;
    let (mut batch, part) = (Batch::parse(bytes)?, &mut header.part);
    match cx.rng.random_range(0..22) {
        0 => part.account = Account(part.account.0 ^ 1),
        1 => part.term.key = KeyNumber(part.term.key.0 ^ 1),
        2 => part.term.counter += 1,
        3 => part.previous = cx.accounts.get(part.account).map_or(Digest::ZERO, |row| row.chain),
        4 => part.elapsed ^= 1,
        5 => part.topics = Digest::of(&part.topics.0),
        6 => part.signature.0[cx.rng.random_range(0..64)] ^= 1,
        7 => header.count = header.count.saturating_sub(1),
        8 => {
            let commitment = Encoding::of(cx.thresholds, junk.bytes()).commitment();
            let (length, count) = (junk.bytes().len() as u32, junk.count());
            header = PayerHeader {
                length,
                count,
                root: commitment.root,
                prints: commitment.prints,
                ..header
            };
            batch = junk.clone();
        }
        9 => part.context.iter_mut().for_each(|it| it.timestamp = any_timestamp(cx)),
        10 => part.context.iter_mut().for_each(|it| it.height ^= 1),
        11 => part.context.iter_mut().for_each(|it| it.parties ^= 1),
        12 => part.context = None,
        _ => {}
    }
    Some(Forged { header, batch, miscoding: None })
}

/// A takeover, or the next batch of the chain as far as the liar knows it: clean, mended or invalid.
fn steal(cx: &mut Context, signer: &PayerSigner, junk: &Batch) -> Forged {
    let (verifier, row) = (cx.setup.verifier.clone(), cx.accounts.get(signer.account()).copied());
    let counting = Counting::of(&*verifier);
    let Some(row) = row.filter(|_| cx.rng.random_ratio(3, 4)) else {
        let (counter, batch) = (row.map_or(0, |it| it.term.counter) + 1, Batch::default());
        let placement = Placement::takeover(counter, Digest(cx.rng.random()));
        let header = signer.sign(&counting, placement, &batch).header;
        return Forged { header, batch, miscoding: None };
    };
    // Every other time it signs the topics of payments that its batch does not hold (rule X15).
    let claimed = if row.chain.0[0].is_multiple_of(2) { &invented_payments() } else { junk };
    // Its clock, its height and the running time that it claims are false too.
    let placement = Placement {
        timestamp: if cx.rng.random() { any_timestamp(cx) } else { cx.wall() },
        elapsed: *[0, 1 << 20, u64::MAX].choose(&mut cx.rng).expect("there are some"),
        height: cx.rng.random(),
        ..Placement::takeover(row.term.counter, row.chain)
    };
    let true_header = signer.sign(&counting, placement, claimed).header;
    let batch = if cx.rng.random_ratio(1, 3) { misframe(junk, &mut cx.rng) } else { junk.clone() };
    let miscoding = Miscoding::of(cx.thresholds, &batch, &Flaws::draw(cx.thresholds, &mut cx.rng));
    let (commitment, length, count) =
        (miscoding.commitment(), batch.bytes().len() as u32, batch.count());
    let header = PayerHeader {
        length,
        count,
        root: commitment.root,
        prints: commitment.prints,
        ..true_header
    };
    Forged {
        header: signer.sign_header(&counting, header),
        batch,
        miscoding: Some(miscoding.into()),
    }
}

/// A batch that pays every topic, and that is never ordered.
pub(crate) fn invented_payments() -> Batch {
    let envelope = Envelope::payment(b"invented", TOPICS, b"a million").expect("within limits");
    Batch::of([envelope.bytes().clone()]).expect("within limits")
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tidelog_chain::{Request, Role};
    use tidelog_core::{Envelope, Thresholds, ValidatorId};

    use super::*;
    use crate::lies::Lie;
    use crate::payers::{self, FIRST_KEY, SPARE_KEY};
    use crate::{Cluster, Shape};

    /// Its five chunks of padding are zeros under any n, and their holders and the liars are a quorum. If it
    /// counted, its payment would be saved and never read.
    #[test]
    fn a_small_batch_that_was_coded_for_a_larger_cluster_is_ordered_and_is_stale() {
        let mut shape = [0, 10, 11, 12].into_iter().fold(Shape::of(13), Shape::with_liar);
        let account = Account(0);
        shape.rules.payers = payers::list(1);
        let mut cluster = Cluster::of(shape);
        let id = cluster.world.start_gateway((account, FIRST_KEY), ValidatorId(1), None);
        cluster.run_until("a start", |it| it.world.gateways[&id].machine.role() != Role::Starting);
        let payment = |key| Envelope::payment(&[key], ["alice"], b"10").unwrap();
        let pay = |cluster: &mut Cluster, key| {
            cluster.world.offer_key(id, &Request::new(payment(key)));
            cluster.run_until("a save", |it| {
                it.world.gateways[&id].outcomes.len() == usize::from(key)
            });
        };
        pay(&mut cluster, 1);

        let (world, larger) = (&mut cluster.world, Thresholds::of(16));
        let tip = *world.gateways[&id].machine.tip().unwrap();
        let batch = Batch::of([payment(2).bytes()]).unwrap();
        let counting = Counting { thresholds: larger, ..Counting::of(world.verifier()) };
        let signer = payers::signer(world.verifier(), account, FIRST_KEY);
        let placement = Placement {
            timestamp: world.audit.clocks.true_time(),
            ..Placement::takeover(tip.term.unwrap().counter, tip.hash)
        };
        let header = signer.sign(&counting, placement, &batch).header;
        world.liars.plant(header, Miscoding::of(larger, &batch, &Flaws::default()));
        cluster.lie(0, [Lie::ForgeBatches]);
        cluster.run_until("it to be read as invalid", |it| !it.invalid_slots().is_empty());

        pay(cluster.lie(0, []), 2);
        let chain = cluster.world.audit.chains.chain(account);
        assert!(chain.len() == 3 && chain.iter().all(|it| it.header != header));
    }

    /// The audit fails as soon as a folder lacks a key that may still be sent.
    #[test]
    fn liars_that_step_through_an_outage_and_a_thief_make_no_folder_forget_a_key() {
        for (retention, outage) in [(30 * 86_400, 7 * 86_400), (600, 300)] {
            let (mut shape, account) = (Shape::of(4).with_liar(0).with_payers(1), Account(0));
            shape.rules.key_retention.seconds = retention;
            let mut cluster = Cluster::of(shape);
            let first = cluster.start_gateway(0, 1);
            let answer = cluster.run_until("a payment", |it| it.pay(first, 1)).answer(first, 1);
            cluster.world.audit.chains.stolen.insert((account, FIRST_KEY));
            cluster.world.liars.steal(payers::signer(cluster.verifier(), account, FIRST_KEY));
            cluster.lie(0, [Lie::ForgeBatches, Lie::FalseClock]).run_for(Duration::from_secs(60));
            assert!(cluster.world.audit.chains.seen.contains_key("thief's-batch"));

            (1..4).fold(&mut cluster, Cluster::kill).skip_time(Duration::from_secs(outage));
            (1..4).fold(cluster.lie(0, [Lie::FalseTicks]), |it, id| it.start(id).confirm_clock(id));
            let world = &mut cluster.run_for(Duration::from_secs(120)).world;
            let empty = world.start_gateway((account, SPARE_KEY), ValidatorId(2), None);
            for id in [world.restart_gateway(first, SPARE_KEY), empty] {
                assert_eq!(
                    cluster.run_until("an answer", |it| it.pay(id, 1)).answer(id, 1),
                    answer
                );
            }
        }
    }

    #[test]
    fn a_true_takeover_that_a_liar_keeps_until_a_seat_is_added_does_not_count() {
        let shape =
            Shape { hands_over: true, spares: 1, ..Shape::of(4).with_liar(0).with_payers(1) };
        let (mut cluster, account, empty) = (Cluster::of(shape), Account(0), Batch::default());
        let signer = payers::signer(cluster.verifier(), account, FIRST_KEY);
        let placement = Placement::takeover(1, Digest::ZERO);
        let takeover = signer.sign(&Counting::of(cluster.verifier()), placement, &empty);
        cluster.world.audit.chains.on_signed(takeover.header);
        let mut terms = cluster.draft();
        cluster.resize(5, &mut terms).hand_over(1, &terms);

        cluster.world.liars.overhear(&takeover);
        cluster.lie(0, [Lie::ForgeBatches]).run_until("it to be ordered", |it| {
            it.world.audit.chains.seen.contains_key("outdated-batch")
        });
        assert!(cluster.stores(1).store().blocks().newest().unwrap().unwrap().accounts.is_empty());
    }
}
