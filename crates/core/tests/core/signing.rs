//! Rules F7 and F8, with the real signatures.

use std::collections::HashSet;

use tidelog_core::*;

use crate::fixture::cluster;

const COIN: Statement = Statement::Coin { instance: BlockNumber(7), view: View(2) };

fn votes(keys: &[Keyring], statement: &Statement) -> Vec<(ValidatorId, Vote)> {
    keys.iter().map(|key| (key.id(), key.vote(statement))).collect()
}

#[test]
fn a_quorum_is_q_true_votes_on_one_statement() {
    let (committee, keys) = cluster(8, 1);
    let tip = Header::opening(ValidatorId(1), Generation(1)).tip();
    let statement = Statement::Batch { tip, as_of: BlockNumber(0) };
    let quorum = committee.aggregate(&votes(&keys[2..], &statement)).unwrap();
    assert!(committee.verify_quorum(statement, &quorum));
    assert!(!committee.verify_quorum(Statement::Header(tip), &quorum));
    let mut five = committee.aggregate(&votes(&keys[3..], &statement)).unwrap();
    assert!(!committee.verify_quorum(statement, &five));
    for padding in [0, 8] {
        five.signers.insert(ValidatorId(padding));
        assert!(!committee.verify_quorum(statement, &five));
    }
}

#[test]
fn two_aggregates_cannot_swap_signatures_when_verified_together() {
    let (committee, keys) = cluster(4, 1);
    let statements = [1, 2].map(|lane| Statement::Header(Tip::none(ValidatorId(lane))));
    let [mut a, mut b] = statements.map(|it| committee.aggregate(&votes(&keys, &it)).unwrap());
    assert!(committee.verify_aggregates(&[(statements[0], &a), (statements[1], &b)]));
    assert!(committee.verify_aggregates(&[]));
    std::mem::swap(&mut a.signature, &mut b.signature);
    assert!(!committee.verify_aggregates(&[(statements[0], &a), (statements[1], &b)]));
}

#[test]
fn any_q_shares_make_the_same_coin_and_fewer_make_none() {
    for n in [4, 6, 8] {
        let (committee, keys) = cluster(n, 1);
        let q = committee.thresholds().q;
        let mut shares: Vec<_> =
            keys.iter().map(|key| (key.id(), key.share(&COIN).unwrap())).collect();
        let coin = committee.combine(&shares[..q]).unwrap();
        assert!(committee.verify_coin(&COIN, &coin));
        assert_eq!(committee.combine(&shares[n - q..]), Some(coin));
        assert_eq!(committee.combine(&shares[..q - 1]), None);
        shares[0].1 = shares[1].1;
        assert!(!committee.verify_share(shares[0].0, &COIN, &shares[0].1));
        assert!(!committee.verify_coin(&COIN, &committee.combine(&shares[..q]).unwrap()));
    }
}

#[test]
fn a_key_without_proof_of_possession_founds_no_committee() {
    let mut membership = cluster(4, 1).0.membership().clone();
    membership.members[2].possession = membership.members[1].possession;
    assert_eq!(Committee::new(membership).unwrap_err(), CommitteeError::UnsoundKey(ValidatorId(2)));
}

#[test]
fn a_share_counts_only_for_its_own_signer_and_view() {
    let (committee, keys) = cluster(4, 1);
    let share = keys[1].share(&COIN).unwrap();
    assert!(committee.verify_share(ValidatorId(1), &COIN, &share));
    assert!(!committee.verify_share(ValidatorId(2), &COIN, &share));
    let next = Statement::Coin { instance: BlockNumber(7), view: View(3) };
    assert!(!committee.verify_share(ValidatorId(1), &next, &share));
}

#[test]
fn the_winner_is_the_start_of_the_coins_hash_modulo_n() {
    for (byte, n) in (0..=255).zip(Thresholds::SIZES.step_by(3)) {
        let coin = Coin([byte; 48]);
        let draw = u64::from_be_bytes(*Digest::of(&coin.0).0.first_chunk().unwrap());
        assert_eq!(u64::from(coin.winner(Thresholds::of(n)).0), draw % n as u64);
    }
}

/// Each statement differs from some other in its kind alone, or in a single field.
#[test]
fn no_two_statements_are_signed_as_the_same_bytes() {
    let mut statements = HashSet::new();
    for bits in 0..32u8 {
        let [a, b, c, d, e] = [0, 1, 2, 3, 4].map(|bit| bits >> bit & 1);
        let (instance, view) = (BlockNumber(a.into()), View(b.into()));
        let (id, digest) = (ValidatorId(c.into()), Digest([d; 32]));
        let (generation, height) = (Generation(b.into()), Height(e.into()));
        let tip = Tip { lane: id, generation, height, digest };
        let ballot = Ballot { instance, view, proposer: id, cut: digest };
        statements.extend([
            Statement::Order { block: digest },
            Statement::Checkpoint(Checkpoint { slots: Slot(a.into()), root: digest }),
            Statement::Header(tip),
            Statement::Batch { tip, as_of: instance },
            Statement::Lock(ballot),
            Statement::Commit(ballot),
            Statement::ViewChange { instance, view, lock: (c == 1).then_some(View(d.into())) },
            Statement::Coin { instance, view },
            Statement::Attest { block: digest, topics: Digest([e; 32]) },
            Statement::Approve { charter: digest },
            Statement::Handover { block: digest, charter: Digest([e; 32]) },
        ]);
    }
    let places = [(Digest::ZERO, 0), (Digest::ZERO, 1), (Digest([1; 32]), 0)];
    let everywhere = |it: &Statement| places.map(|(cluster, epoch)| it.message(&cluster, epoch));
    let messages: HashSet<_> = statements.iter().flat_map(everywhere).collect();
    assert_eq!(messages.len(), places.len() * statements.len());
}

#[test]
fn a_mac_is_of_one_validator_and_one_message() {
    let (_, keys) = cluster(4, 1);
    let macs = [(0, b"a"), (1, b"a"), (0, b"b")].map(|(id, message)| keys[id].mac(message));
    assert_eq!(HashSet::from(macs).len(), macs.len());
}
