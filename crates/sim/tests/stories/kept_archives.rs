//! Validators that have lost their disks, and have kept their archives (rule S10).

use tidelog_core::{Slot, ValidatorId};
use tidelog_protocol::retrieval::{Outcome, Task};
use tidelog_protocol::wire::retrieval::{Answer, Form, Holding, Message, Question};
use tidelog_sim::{Cluster, Packet, Shape};

use crate::SECOND;
use crate::lost_archives::thinned_of;

fn with_kept_archives() -> Shape {
    Shape { kept_archives: Some(1.0), ..Shape::of(4) }
}

/// Whether validator 0 asks a peer for a batch below `end`.
fn is_download_below(end: Slot) -> impl Fn(&Packet) -> bool {
    move |packet| match packet.envelope().map(|it| &it.message) {
        Some(Message::Request(request)) if packet.from.0 == 0 => {
            matches!(&request.question, Question::Batches { slots, .. } | Question::Shares { slots, .. } if slots[0] < end)
        }
        _ => false,
    }
}

/// Validator 0 has an empty disk, and with two others down it gets no block.
fn assert_serves_without_blocks(cluster: &mut Cluster, slot: Slot) {
    let block = cluster.stores(3).store().blocks().containing(slot).unwrap().unwrap();
    cluster.kill(1).kill(2).wipe(0).start(0).run_for(SECOND);
    assert!(cluster.stores(0).store().blocks().containing(slot).unwrap().is_none());

    let question = Question::Batches { form: Form::Chunk, slots: vec![slot], bytes: 100_000 };
    let served = cluster.stores(0).perform(Task::Serve(ValidatorId(3).into(), question));
    let Outcome::Served(_, Answer::Holdings(holdings)) = served else { panic!("{served:?}") };
    let [Holding::Chunk(chunk)] = &holdings[..] else { panic!("it has {holdings:?}") };
    let (thresholds, header) = (cluster.verifier().thresholds(), block.header(slot).unwrap());
    assert!(chunk.clone().verify(thresholds, header, ValidatorId(0)).is_some());
}

/// Validator 3 has thinned the log, so it needs the chunks of 0.
#[test]
fn a_kept_archive_serves_before_any_block_is_back() {
    let mut cluster = thinned_of(with_kept_archives());
    let end = cluster.stores(0).store().log().thinned_below();
    assert_serves_without_blocks(&mut cluster, Slot(10));
    cluster.read_back(3, end);
}

fn spilled() -> Cluster {
    thinned_of(Shape { vote_only: (0..4).map(ValidatorId).collect(), ..with_kept_archives() })
}

#[test]
fn so_does_that_of_a_validator_that_only_votes() {
    assert_serves_without_blocks(&mut spilled(), Slot(10));
}

#[test]
fn a_validator_is_restored_without_downloading_what_its_archive_has_kept() {
    let mut cluster = thinned_of(with_kept_archives());
    let end = cluster.stores(0).store().log().thinned_below();
    assert!(end > Slot(150));
    cluster.lose(is_download_below(end)).replace_disk(0).run_until_quiet();
    cluster.release().read_everything();
}

#[test]
fn disks_that_are_replaced_in_turn_lose_nothing_though_their_archives_are_incomplete() {
    let mut cluster = thinned_of(Shape { kept_archives: Some(0.7), ..Shape::of(4) });
    for id in (0..4).cycle().take(8) {
        cluster.replace_disk(id);
    }
    cluster.kill(3).run_until_quiet().read_everything();
}

#[test]
fn a_validator_that_only_votes_fetches_none_of_the_shares_that_its_archive_has_kept() {
    spilled().lose(is_download_below(Slot(50))).replace_disk(0);
}
