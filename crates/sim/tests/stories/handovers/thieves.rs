//! What a thief can do with a validator's key, and that a new key undoes it (rules H6, H7 and H10).

use tidelog_core::{
    Batch, BlockNumber, Chunk, Commitment, Digest, Generation, Header, Statement, ValidatorId,
};
use tidelog_protocol::wire::{
    AvailabilityCertificate, DispersalMessage, Offer, RecoveryMessage, SignedHeader, Stamp,
};
use tidelog_sim::{Cluster, Shape};

use super::{all_save, blocks, founded, renew};
use crate::listening::Listen;
use crate::{MOMENT, SECOND, opening};

const VICTIM: u16 = 3;
const HIGHEST: u64 = (1 << 32) - 1;

/// Opens a `generation` of the victim's lane, and says whether that got a certificate.
fn open(cluster: &mut Cluster, generation: u64) -> bool {
    let origin = cluster.epoch().origin();
    certify(cluster, Header::opening_after(origin, ValidatorId(VICTIM), Generation(generation)))
}

fn certify(cluster: &mut Cluster, header: Header) -> bool {
    let as_of = cluster.newest_block();
    let signed = SignedHeader::new(header, &*cluster.signer(VICTIM));
    let offer = DispersalMessage::Offer(Box::new(Offer { signed, chunk: Chunk::default(), as_of }));
    cluster.overhear();
    (0..3).for_each(|to| _ = cluster.send(VICTIM, to, offer.clone()));
    let votes =
        Vec::from_iter(cluster.run_for(MOMENT).overhear().iter().filter_map(
            |it| match it.lane()? {
                DispersalMessage::Vote(id, _, vote, _) if *id == header.id() => {
                    Some((it.from, *vote))
                }
                _ => None,
            },
        ));
    let Some(votes) = cluster.verifier().aggregate(&votes) else { return false };
    let certified = DispersalMessage::Certified(AvailabilityCertificate { header, as_of, votes });
    (0..3).for_each(|to| _ = cluster.send(VICTIM, to, certified.clone()));
    cluster.run_for(SECOND);
    true
}

fn use_the_highest_counter(cluster: &mut Cluster) {
    let (incarnation, counter, block) = (7, u64::MAX, BlockNumber(u64::MAX));
    let fields = [incarnation, counter, block.0].map(u64::to_be_bytes);
    let mac = cluster.signer(VICTIM).mac(fields.as_flattened());
    let stamp = RecoveryMessage::Stamp(Stamp { incarnation, counter, block, mac });
    (0..3).for_each(|to| _ = cluster.send(VICTIM, to, stamp.clone()).run_for(MOMENT));
}

fn replace_the_key(cluster: &mut Cluster) -> &mut Cluster {
    let mut terms = cluster.start(VICTIM).run_for(5 * SECOND).draft();
    all_save(cluster.rotate(VICTIM, &mut terms).hand_over(0, &terms), [VICTIM])
        .run_until("it to be restored", |it| it.is_restored(VICTIM))
}

#[test]
fn a_lane_that_a_thief_has_ended_works_again_under_a_new_key() {
    let mut cluster = founded(Shape::of(4));
    assert!(open(cluster.kill(VICTIM), HIGHEST));
    assert_eq!(blocks(&cluster, 0).last().unwrap().tips[3].generation, Generation(HIGHEST));
    let request = cluster.start(VICTIM).run_for(SECOND).submit_any(VICTIM, 100);
    assert!(cluster.run_for(5 * SECOND).outcome(request).refused.is_some());

    replace_the_key(&mut cluster);
}

#[test]
fn nobody_votes_for_a_generation_of_another_epoch() {
    assert!(!open(founded(Shape::of(4)).kill(VICTIM), HIGHEST + 2));
    assert!(!open(renew(&mut founded(Shape::of(4)), VICTIM).run_for(SECOND).kill(VICTIM), HIGHEST));
}

/// Earlier releases ordered any generation, but only on top of an opening of epoch 0.
#[test]
fn no_header_that_an_earlier_release_may_have_ordered_is_ordered_in_a_later_epoch() {
    let mut cluster = founded(Shape::of(4));
    let origin = renew(&mut cluster, 0).run_for(SECOND).kill(VICTIM).epoch().origin();
    let mut orders_a_child = |opening: Header| {
        let child =
            Header::after(&opening.tip(), &Batch::default(), Commitment::EMPTY, Digest::ZERO);
        assert!(certify(&mut cluster, child));
        blocks(cluster.run_for_blocks(0, 5), 0).iter().any(|it| it.headers.contains(&child))
    };
    let earlier = opening(VICTIM, HIGHEST + 10);
    assert!(!orders_a_child(earlier));
    assert!(orders_a_child(Header { nonce: origin, ..opening(VICTIM, HIGHEST + 11) }));
    assert!(!certify(&mut cluster, opening(VICTIM, HIGHEST + 12)));
}

#[test]
fn an_old_disk_is_noticed_again_once_a_thiefs_highest_counter_has_gone_with_the_key() {
    let mut cluster = founded(Shape::of(4));
    use_the_highest_counter(cluster.wipe(VICTIM));
    let old = replace_the_key(&mut cluster).disk(VICTIM).snapshot();

    cluster.run_for_blocks(0, 5).roll_back(VICTIM, old).start(VICTIM).run_for(SECOND);
    assert_eq!(cluster.summary(VICTIM).disk_was_old, 1);
}

#[test]
fn a_new_key_restores_the_shares_that_a_thief_voted_for_and_never_stored() {
    let mut cluster =
        founded(Shape { vote_only: (0..4).map(ValidatorId).collect(), ..Shape::of(4) });
    cluster.kill(VICTIM).lose(|it| it.offer().is_some() && it.to.0 == 2).overhear();
    let (request, thief) = (cluster.submit_any(0, 5000), cluster.signer(VICTIM));
    cluster.run_until("a receipt that rests on the thief's vote", |cluster| {
        for Offer { signed, as_of, .. } in
            cluster.overhear().iter().filter_map(|it| it.offer().cloned())
        {
            let vote = thief.vote(&Statement::Batch { tip: signed.header.tip(), as_of });
            cluster.send(VICTIM, 0, DispersalMessage::vote(&signed.header.tip(), as_of, vote));
        }
        cluster.is_saved(request)
    });

    replace_the_key(cluster.release()).kill(0).set_vote_only(2, false).start(2).run_until_quiet();
    assert_eq!(cluster.positions_of(request).len(), 1);
}

#[test]
fn a_new_key_is_not_ignored_for_what_the_former_one_sent() {
    let mut cluster = founded(Shape::of(4));
    let mut terms = cluster.draft();
    open(&mut cluster, HIGHEST + 2);
    assert_eq!(cluster.summary(0).ignored, [ValidatorId(VICTIM)]);
    assert_eq!(cluster.rotate(VICTIM, &mut terms).hand_over(0, &terms).summary(0).ignored, []);
}
