//! No batch is ordered on votes whose chunks are gone, and no lane starves for it.

use std::sync::Arc;

use tidelog_core::{Batch, BlockNumber, Encoding, FullBlock, Statement, ValidatorId, View};
use tidelog_protocol::VotingState;
use tidelog_protocol::wire::RecoveryMessage;
use tidelog_protocol::wire::{
    AgreementMessage, AvailabilityCertificate, Cut, DispersalMessage, Offer, Proposal,
    SignedHeader, ViewMessage,
};
use tidelog_sim::{Cluster, Packet, Shape};
use tidelog_store::Disk;

use crate::listening::Listen;
use crate::{MOMENT, SECOND, opening, plain_header};

const LIAR: u16 = 6;

/// Seven validators, of which the liar has had the first four vote for a batch and has kept the
/// certificate to itself.
fn with_hidden_certificate() -> (Cluster, AvailabilityCertificate) {
    hide_certificate(|_| {})
}

fn hide_certificate(before: impl FnOnce(&mut Cluster)) -> (Cluster, AvailabilityCertificate) {
    let mut shape = Shape::of(7).with_liar(LIAR);
    // So that the liar can propose whenever it likes.
    shape.rules.leader_views = 0;
    let mut cluster = Cluster::of(shape);
    before(cluster.kill(LIAR).run_for_blocks(0, 3).run_until_quiet());
    cluster.overhear();
    let batch = Batch::of([b"sleeper"]).unwrap();
    let encoding = Encoding::of(cluster.verifier().thresholds(), batch.bytes());
    let header = plain_header(&opening(LIAR, 1).tip(), &batch, encoding.commitment());
    let (signed, as_of) = (SignedHeader::new(header, &*cluster.signer(LIAR)), BlockNumber(0));
    for voter in 0..4 {
        let offer = Offer { signed, chunk: encoding.chunk(ValidatorId(voter)), as_of };
        cluster.send(LIAR, voter, DispersalMessage::Offer(Box::new(offer)));
    }
    let own = cluster.signer(LIAR).vote(&Statement::Batch { tip: header.tip(), as_of });
    let mut votes = vec![(ValidatorId(LIAR), own)];
    votes.extend(cluster.run_for(SECOND).overhear().iter().filter_map(|it| match it.lane()? {
        DispersalMessage::Vote(_, _, vote, _) => Some((it.from, *vote)),
        _ => None,
    }));
    let votes = cluster.verifier().aggregate(&votes).unwrap();
    (cluster, AvailabilityCertificate { header, as_of, votes })
}

/// Shows everybody the certificate, and says whether its batch is then ordered. Reading must go on.
fn reveal(cluster: &mut Cluster, certificate: &AvailabilityCertificate) -> bool {
    (0..LIAR).for_each(|to| {
        _ = cluster.send(LIAR, to, DispersalMessage::Certified(certificate.clone()))
    });
    cluster.run_for(SECOND).run_for_blocks(4, 3).run_until_quiet().read_everything();
    newest_block(cluster).tips[usize::from(LIAR)] == certificate.header.tip()
}

fn newest_block(cluster: &Cluster) -> Arc<FullBlock> {
    cluster.stores(1).store().blocks().newest().unwrap().unwrap()
}

fn fence(cluster: &Cluster, of: u16) -> BlockNumber {
    newest_block(cluster).fences.of(ValidatorId(of))
}

#[test]
fn an_old_certificate_counts_for_as_long_as_its_voters_keep_their_disks() {
    let (mut cluster, certificate) = with_hidden_certificate();
    cluster.replace_disk(5).run_for_blocks(0, 100);
    assert!(reveal(&mut cluster, &certificate));
}

#[test]
fn a_certificate_that_was_kept_back_does_not_outlive_its_chunks() {
    let (mut cluster, certificate) = with_hidden_certificate();
    cluster.replace_disk(0).replace_disk(1);
    assert!(!reveal(&mut cluster, &certificate));
}

#[test]
fn nor_does_it_outlive_chunks_that_were_damaged_one_after_the_other() {
    let (mut cluster, certificate) = with_hidden_certificate();
    for id in 0..2 {
        cluster.corrupt(id, "chunks/0", 200).start(id).run_for(MOMENT);
        cluster.run_until("it to be restored", |cluster| cluster.is_restored(id));
    }
    assert!(!reveal(&mut cluster, &certificate));
}

/// Not sooner, or validators with different newest blocks could refuse each other's every proposal.
#[test]
fn a_fence_takes_effect_exactly_w_instances_later() {
    let (mut rehearsal, _) = with_hidden_certificate();
    rehearsal.wipe(0).start(0).run_until("a fence", |cluster| fence(cluster, 0) > BlockNumber(0));
    let fenced_in = fence(&rehearsal, 0);

    let (mut cluster, certificate) = with_hidden_certificate();
    cluster.hold(move |it| it.agreement().is_some_and(|it| it.instance > fenced_in));
    cluster.wipe(0).start(0).run_for(2 * SECOND).release();
    cluster.hold(move |it| it.from.0 != LIAR && it.agreement().is_some());
    assert_eq!((cluster.summary(5).block, fence(&cluster, 0)), (fenced_in, fenced_in));

    let cut = Cut { tips: vec![certificate.header.tip()], ..Cut::default() };
    let mut gets_a_vote = |instance| {
        let proposal = Proposal { cut: cut.digest(), compact: Some(cut.compact()), new_view: None };
        cluster.overhear();
        for body in [
            ViewMessage::Propose(Box::new(proposal)),
            ViewMessage::Cut(cut.clone(), vec![certificate.clone()]),
        ] {
            cluster
                .send(LIAR, 5, AgreementMessage { instance, view: View(0), body })
                .run_for(MOMENT);
        }
        let is_vote = |it: &AgreementMessage| matches!(it.body, ViewMessage::LockVote(..));
        cluster.overhear().iter().any(|it| it.to.0 == LIAR && it.agreement().is_some_and(is_vote))
    };
    assert!(gets_a_vote(fenced_in.plus(3)) && !gets_a_vote(fenced_in.plus(4)));
}

#[test]
fn a_validator_restores_every_block_that_its_lost_votes_can_count_in() {
    let mut cluster = Cluster::new(4);
    cluster.run_for_blocks(0, 3).replace_disk(0).run_until_quiet();
    let last = cluster.stores(1).store().blocks().get(fence(&cluster, 0).plus(3)).unwrap();
    assert!(cluster.summary(0).restore_to >= last.unwrap().block.end_slot());
}

#[test]
fn a_certificate_that_turns_up_at_any_moment_of_a_recovery_leaves_the_log_readable() {
    for delay in 0..40 {
        let (mut cluster, certificate) = with_hidden_certificate();
        cluster.wipe(0).start(0).run_for(delay * MOMENT / 4);
        (0..LIAR).for_each(|to| {
            cluster.send(LIAR, to, DispersalMessage::Certified(certificate.clone()));
        });
        cluster.run_until("it to be restored", |cluster| cluster.is_restored(0)).replace_disk(1);
        reveal(&mut cluster, &certificate);
    }
}

#[test]
fn an_owner_that_was_cut_off_while_its_voters_replaced_their_disks_disperses_again() {
    let owner = 6;
    let mut cluster = Cluster::new(7);
    cluster.run_for_blocks(owner, 3).run_until_quiet();
    // Its offers reach a bare quorum, and its certificate stays in the network.
    cluster.hold(move |it| it.from.0 == owner && (it.is_certificate() || it.agreement().is_some()));
    cluster.lose(move |it| it.from.0 == owner && it.offer().is_some() && it.to.0 >= 4);
    let payment = cluster.submit_any(owner, 900_000);
    cluster.run_for(10 * SECOND).cut_off(owner);
    assert!(cluster.outcome(payment).accepted.is_some() && !cluster.is_saved(payment));

    cluster.replace_disk(0).replace_disk(1).replace_disk(2).release().hold(Packet::is_bulk);
    // Its own copy must not be what saves the batch.
    cluster.run_until("a receipt", |it| it.is_saved(payment)).kill(owner).release();
    assert_eq!(cluster.run_until_quiet().positions_of(payment).len(), 1);
}

#[test]
fn a_slow_lane_gets_through_though_a_liar_is_fenced_again_and_again() {
    let (owner, liar) = (0, 3);
    let is_slow = move |it: &Packet| {
        let ends = [it.from.0, it.to.0];
        it.lane().is_some()
            && !it.is_certificate()
            && ends.contains(&owner)
            && !ends.contains(&liar)
    };
    let mut cluster = Cluster::of(Shape::of(4).with_liar(liar));
    cluster.run_for_blocks(owner, 1).run_for_blocks(liar, 1).run_until_quiet().hold(is_slow);
    let payment = cluster.submit(owner, "pay alice 10");
    // An honest voter is fenced too, so the votes that the owner first asked for will not do.
    cluster.run_for(MOMENT).replace_disk(2);

    for _ in 0..20 {
        // A request for an honest vote takes until the next fence, and so does the vote.
        let (before, next) = (fence(&cluster, liar), cluster.summary(liar).generation.0 + 1);
        let shown = SignedHeader::new(opening(liar, next), &*cluster.signer(liar));
        cluster
            .send(1, liar, DispersalMessage::Conflict(shown))
            .run_for(MOMENT)
            .submit_any(liar, 100);
        cluster.run_until("a fence", |cluster| fence(cluster, liar) > before).run_for(MOMENT);
        cluster
            .release()
            .lose(move |it| it.is_lane_vote() && (it.from.0, it.to.0) == (liar, owner));
        cluster.run_for(MOMENT / 100).hold(is_slow);
    }
    assert!(cluster.is_saved(payment));
}

#[test]
fn a_batch_is_fetched_from_the_one_validator_that_has_it_whole() {
    let mut cluster = Cluster::new(7);
    cluster.run_for_blocks(0, 1).run_until_quiet().hold(Packet::is_bulk);
    let payment = cluster.submit_any(0, 900_000);
    cluster.run_until("a receipt", |it| it.is_saved(payment));
    // An operator who does not wait for one disk to be restored before replacing the next.
    for id in 1..7 {
        cluster
            .wipe(id)
            .start(id)
            .run_until("it to vote", |cluster| cluster.summary(id).state == VotingState::Voting);
    }
    cluster.release().run_until_quiet().read_everything();
}

/// `status` holds a summary that is up to 50 ms old against the store as it is now.
#[test]
fn a_summary_from_before_the_fence_never_passes_for_restored() {
    for seed in 0..20 {
        let mut cluster = Cluster::of(Shape { seed, ..Shape::of(4) });
        cluster.run_for_blocks(1, 3).run_until_quiet().wipe(0).start(0);
        cluster.run_until("it to vote", |it| it.summary(0).state == VotingState::Voting);
        while !cluster.is_restored(0) {
            let posted = cluster.summary(0);
            let retrieved = cluster.run_for(MOMENT / 2).retrieved(0);
            let says_restored = cluster.stores(0).unrestored(&posted, retrieved) == 0;
            assert!(!says_restored || cluster.is_restored(0), "{seed}: {:?}", cluster.summary(0));
        }
    }
}

/// Only the liar has their newer stamps, so these roll-backs would go unnoticed. The runbook has the
/// operator remove the journal of a backup, and then they need not be noticed.
#[test]
fn a_certificate_does_not_outlive_backups_that_are_restored_by_the_runbook() {
    let mut copies = Vec::new();
    let (mut cluster, certificate) = hide_certificate(|cluster| {
        copies.extend([0, 1].map(|id| (id, cluster.run_for(SECOND).disk(id).snapshot())));
        let is_stamp = |it: &RecoveryMessage| matches!(it, RecoveryMessage::Stamp(_));
        cluster.lose(move |it| {
            it.from.0 < 2 && it.to.0 != LIAR && it.recovery().is_some_and(is_stamp)
        });
    });
    for (id, copy) in copies {
        cluster.roll_back(id, copy).disk(id).remove("safety/journal").unwrap();
        cluster.start(id).run_until("it to be restored", |cluster| cluster.is_restored(id));
    }
    assert!(!reveal(cluster.release(), &certificate));
}
