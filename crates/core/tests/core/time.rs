//! The time of blocks, and its text (rule X16).

use tidelog_core::*;

use crate::signed_log::SignedLog;
use crate::timed_log::{at, tick};

#[test]
fn a_block_has_the_minute_that_most_lanes_have_reached_and_never_an_earlier_one() {
    let mut log = SignedLog::empty(Protocol::TIMED);
    let steps = [
        (0, Minute::LAST, None),
        (1, Minute::LAST, None),
        (2, at(1), Some(at(1))),
        (3, at(3), Some(at(3))),
        (3, at(0), Some(at(3))),
        (0, at(4), Some(at(3))),
        (2, at(9), Some(at(4))),
    ];
    for (lane, minute, time) in steps {
        log.order([tick(lane, minute)]);
        assert_eq!(log.head().block.time(), time.map(Timestamp::from));
        assert_eq!(codec::decode::<FullBlock>(&codec::encode(log.head())).unwrap(), *log.head());
    }
    assert!(
        !FullBlock { clocks: log.blocks[3].clocks.clone(), ..log.head().clone() }.is_consistent()
    );
}

#[test]
fn ticks_count_only_under_protocol_3_and_in_empty_batches() {
    let mut earlier = SignedLog::empty(Protocol::SIGNED);
    earlier.order([0, 1, 2, 3].map(|lane| tick(lane, at(0))));
    assert_eq!((earlier.head().block.minute, &earlier.head().clocks), (None, &Clocks::default()));

    let (mut header, _) = tick(0, at(0));
    assert_eq!(Header { length: 4, ..header }.minute(), None);
    header.nonce.0[12..16].fill(0xff);
    assert_eq!(header.minute(), None);
}

#[test]
fn only_the_first_block_of_a_time_has_a_proof_of_that() {
    let log = SignedLog::timed();
    let proven = |minute| {
        let pairs = log
            .blocks
            .iter()
            .flat_map(|parent| log.blocks.iter().map(|it| (parent.block, it.block)));
        let proofs = pairs.map(|(parent, block)| TimeProof {
            parent_acks: log.acks(parent.statement()),
            parent,
            block,
            acks: log.acks(block.statement()),
        });
        let proofs = proofs.filter(|it| it.verify(&*log.committee, at(minute).into()).is_ok());
        Vec::from_iter(proofs.map(|it| it.block.first_slot.0))
    };
    assert_eq!([0, 1, 3, 5, 6].map(proven), [vec![2], vec![6], vec![14], vec![14], vec![]]);
}

#[test]
fn no_kind_of_receipt_holds_with_another_time_or_with_none() {
    let log = SignedLog::timed();
    for receipt in log.receipts(9, 0) {
        assert_eq!((receipt.verify(&*log.committee), receipt.time()), (Ok(()), Some(at(1).into())));
        assert_eq!(codec::decode::<Receipt>(&codec::encode(&receipt)).unwrap(), receipt);
        for minute in [None, Some(Minute::UNKNOWN), Some(at(2))] {
            let mut forged = receipt.clone();
            match &mut forged.proof {
                Proof::Pages { order, .. } | Proof::Whole { order, .. } => {
                    order.block.minute = minute
                }
                Proof::Compact { log, .. } => log.leaf.time = SlotTime::of(minute, None).unwrap(),
            }
            assert!(forged.verify(&*log.committee).is_err());
        }
    }
}

#[test]
fn the_bounds_of_a_period_are_read_in_any_zone_and_rounded_up() {
    let read = |text: &str| text.parse::<Timestamp>().map(|it| it.to_string());
    for same in [
        "2027-01-09T00:00:00Z",
        "2027-01-09",
        "2027-01-09T01:00+01:00",
        "2027-01-08 19:00:00-05:00",
        "2027-01-08 19:00:00-05",
        "2027-01-09T05:30:00+0530",
        "2027-01-08t23:59:59.9991z",
        "2027-01-09T00:00:00.000Z\r\n",
    ] {
        assert_eq!(read(same).as_deref(), Ok("2027-01-09T00:00:00.000Z"), "{same}");
    }
    for malformed in [
        "",
        "today",
        "1800000000",
        "2027-01-09T00:00:00",
        "2027-01-09T00:00",
        "2027-02-30",
        "2027-01-09T00:0é",
        "2027-01-09T00:00+0é0",
    ] {
        assert_eq!(read(malformed), Err(TimeError::Malformed), "{malformed}");
    }
    assert_eq!(read("2016-12-31T23:59:60Z").unwrap(), "2017-01-01T00:00:00.000Z");
    assert_eq!(read("0001-01-01").unwrap(), "1970-01-01T00:00:00.000Z");
    assert_eq!(read("9999-12-31T23:59:59.999Z"), Ok(Timestamp::LAST.to_string()));
    assert_eq!(read("9999-12-31T23:59:59-23:00"), Ok(Timestamp::LAST.to_string()));
}
