//! Approvals, handover proofs and attestations (rules H2, H5 and U5).

use tidelog_core::*;

use crate::epochs::*;
use crate::report::{attest, attester};

fn false_ack(seat: u16) -> HandoverError {
    ProofError::FalseAck(ValidatorId(seat)).into()
}

#[test]
fn a_charter_needs_the_approvals_of_a_quorum_on_its_very_bytes() {
    let Epochs { founding, secrets } = &Epochs::new();
    let second = Epochs::new().second();
    let true_one = approved(founding, &secrets[..3], &second);
    assert_eq!(true_one.verify(founding).unwrap().hash(), second.hash());

    let too_few = approved(founding, &secrets[..2], &second).verify(founding);
    assert_eq!(too_few.unwrap_err(), ProofError::TooFewAcks { held: 2, needed: 3 }.into());
    let twice = approved(founding, &[&secrets[..2], &secrets[1..2]].concat(), &second);
    assert_eq!(twice.verify(founding).unwrap_err(), false_ack(1));
    let charter = Charter::new(founding.draft_next()).unwrap().bytes().clone();
    let swapped = ApprovedCharter { charter, ..true_one };
    assert_eq!(swapped.verify(founding).unwrap_err(), false_ack(0));
}

#[test]
fn a_quorum_cannot_hand_over_to_a_charter_that_may_not_follow() {
    let Epochs { founding, secrets } = &Epochs::new();
    let next = Charter::new(Terms { payers: Payers::NONE, ..founding.draft_next() }).unwrap();
    let dropped = HandoverError::from(SuccessionError::Account(Account(0)));
    assert_eq!(approved(founding, secrets, &next).verify(founding).unwrap_err(), dropped);
    assert_eq!(handover(founding, secrets, &next).verify(founding).unwrap_err(), dropped);
}

#[test]
fn a_handover_is_proven_for_one_block_and_approvals_do_not_prove_it() {
    let Epochs { founding, secrets } = &Epochs::new();
    let second = Epochs::new().second();
    let proof = handover(founding, &secrets[..3], &second);
    assert_eq!(proof.verify(founding).unwrap().hash(), second.hash());

    let block = Block { number: proof.block.number.next(), ..proof.block };
    let signatures = approved(founding, secrets, &second).approvals;
    for forged in [HandoverProof { block, ..proof.clone() }, HandoverProof { signatures, ..proof }]
    {
        assert_eq!(forged.verify(founding).unwrap_err(), false_ack(0));
    }
}

#[test]
fn the_next_handover_counts_the_newcomer_and_not_the_leaver() {
    let epochs = Epochs::new();
    let second = epochs.second();
    let third = Charter::new(second.draft_next()).unwrap();
    let mut proof = handover(&second, &epochs.second_secrets()[1..], &third);
    assert_eq!(proof.verify(&second).unwrap().hash(), third.hash());
    let early = proof.verify(&epochs.founding).unwrap_err();
    assert_eq!(early, ProofError::OtherEpoch { named: 1, known: 0 }.into());

    let with_the_leaver = Charter::new(epochs.founding.draft_next()).unwrap();
    proof.signatures[2] = handover(&with_the_leaver, &epochs.secrets, &third).signatures[3];
    assert_eq!(proof.verify(&second).unwrap_err(), false_ack(3));
}

#[test]
fn an_attestation_holds_only_for_its_signer_block_root_and_epoch() {
    let epochs = Epochs::new();
    let (verifier, topics) = (&*committee(&epochs.second()), Digest([2; 32]));
    let block = FullBlock::genesis(verifier.thresholds()).block;
    let holds = |word: Attestation| word.is_by(&attester(4), verifier, &block);
    assert!(holds(attest(4, verifier, &block, topics)));
    assert!(!holds(attest(5, verifier, &block, topics)));
    assert!(!holds(attest(4, verifier, &Block { cut: topics, ..block }, topics)));
    assert!(!holds(Attestation { topics, ..attest(4, verifier, &block, Digest::ZERO) }));
    assert!(!holds(attest(4, &*committee(&epochs.founding), &block, topics)));
}

#[test]
fn a_proof_counts_only_with_the_table_of_its_block() {
    let epochs = Epochs::new();
    let (first, second) = (Epoch::founding(&epochs.keychain(0)), epochs.enter(0, &epochs.second()));
    let true_one = Handover::clone(&second.handovers[0]);
    assert_eq!(first.check_handover(&true_one).unwrap().hash(), second.charter.hash());

    let mut bytes = codec::encode(&true_one.accounts).to_vec();
    *bytes.last_mut().unwrap() ^= 1;
    let forged = Handover { accounts: codec::decode(&bytes).unwrap(), ..true_one };
    assert_eq!(first.check_handover(&forged).unwrap_err(), HandoverError::Accounts);
}

#[test]
fn neither_a_leaver_nor_a_release_that_is_too_old_has_keys_in_the_next_epoch() {
    let epochs = Epochs::new();
    let unknown =
        Charter::new(Terms { protocol: Protocol(99), ..epochs.founding.draft_next() }).unwrap();
    let has_keys = |seat, charter| epochs.enter(seat, &charter).signer.is_some();
    assert!(has_keys(0, epochs.second()) && !has_keys(3, epochs.second()) && !has_keys(0, unknown));
}

#[test]
fn a_payers_key_that_was_struck_off_does_not_come_back_under_a_higher_number() {
    let epochs = Epochs::new();
    let second = epochs.second();
    let payers = payers(&[(3, 103), (4, 100)]);
    let relapse = Charter::new(Terms { payers, ..second.draft_next() }).unwrap();
    let approved = approved(&second, &epochs.second_secrets(), &relapse);
    let refusal = epochs.enter(0, &second).check_approved(&epochs.keychain(0), &approved);
    assert_eq!(refusal.unwrap_err(), SuccessionError::RetiredKey(0).into());
}

#[test]
fn new_keys_keep_the_archive_key_in_their_file_and_first_keys_have_the_file_of_earlier_releases() {
    let (first, cluster, rng) =
        (Epochs::new().secrets.remove(0), Digest([1; 32]), &mut rand::rng());
    let third = first.rotated(cluster, rng).rotated(cluster, rng);
    let read: SecretKeys = toml::from_str(&toml::to_string(&third).unwrap()).unwrap();
    assert_ne!(read.member(), first.member());
    assert_eq!(read.archive_key(cluster), first_archive_key(&first.signing, cluster));
    assert!(!toml::to_string(&first).unwrap().contains("archive"));
}
