//! Rule F11: a receipt proves its bytes at its position in its cluster, and nothing else.

use tidelog_core::*;

use crate::fixture;

#[test]
fn no_single_changed_byte_of_a_receipt_still_verifies() {
    let log = fixture::log();
    for receipt in [log.page_receipt, log.compact_receipt].into_iter().chain(log.whole_receipts) {
        assert_eq!(receipt.verify(&*log.committee), Ok(()));
        assert_eq!((receipt.position().to_string(), receipt.acks().len()), ("1.1".into(), 2));
        let bytes = codec::encode(&receipt);
        for (at, flip) in
            (0..bytes.len()).flat_map(|at| [1, 2, 4, 8, 16, 32, 64, 128, 255].map(|it| (at, it)))
        {
            let mut changed = bytes.to_vec();
            changed[at] ^= flip;
            if let Ok(changed) = codec::decode::<Receipt>(&changed) {
                assert!(changed.verify(&*log.committee).is_err(), "byte {at} ^ {flip} verifies");
            }
        }
    }
}

#[test]
fn a_receipt_means_nothing_in_another_cluster() {
    let (other, _) = fixture::cluster(4, 2);
    assert_eq!(
        fixture::log().compact_receipt.verify(&*other),
        Err(ProofError::FalseAck(ValidatorId(0)))
    );
}

#[test]
fn one_validator_cannot_ack_twice_and_f_are_too_few() {
    let log = fixture::log();
    let Proof::Pages { mut order, .. } = log.page_receipt.proof else { panic!("a page receipt") };
    order.acks[1] = order.acks[0];
    assert_eq!(order.verify(&*log.committee), Err(ProofError::FalseAck(ValidatorId(0))));
    order.acks.pop();
    assert_eq!(order.verify(&*log.committee), Err(ProofError::TooFewAcks { held: 1, needed: 2 }));
}

#[test]
fn the_leaf_of_an_invalid_batch_is_not_that_of_an_empty_one() {
    let header = Header::opening(ValidatorId(0), Generation(1));
    let leaf =
        |verdict| Leaf::new(Slot(0), &header, SlotKind::Legacy, SlotTime::Unknown, &verdict).hash();
    assert_ne!(leaf(Ok(Batch::default())), leaf(Err(Invalid::Root)));
}
