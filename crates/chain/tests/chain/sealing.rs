//! Copies in a cluster that lists parties (rules Y2 and Y4).

#[allow(dead_code)]
#[path = "../../../core/tests/core/lying_payer.rs"]
mod lying_payer;

use lying_payer::Draft;
use tidelog_chain::{Admission, Config, Request, Role, Verdict};
use tidelog_core::*;

use crate::copy::{Copy, config, request};
use crate::log::{ACCOUNT, CLUSTER};
use crate::parties::{PAYEE, PAYER, keyring, view_key};
use crate::traps::append;
use crate::world::{Conduct, World, seconds};

fn sealed_world() -> World {
    let mut world = World::new();
    world.log.change_parties();
    world
}

fn holding(epochs: impl IntoIterator<Item = u64>) -> Config {
    Config { view_keys: keyring(PAYER, epochs), ..config(0) }
}

fn lacks(epoch: u64) -> Option<SealError> {
    Some(SealError::LacksKey { party: PAYER.into(), public: view_key(PAYER, epoch).public() })
}

fn has_sent(copy: &Copy, text: &str) -> bool {
    copy.sent.iter().any(|it| it.bytes.windows(text.len()).any(|it| it == text.as_bytes()))
}

#[test]
fn no_key_and_no_data_leaves_a_copy_in_the_clear_and_a_standby_reads_both() {
    let mut world = sealed_world();
    let mut copy = world.start(config(0));
    copy.pay(world.now, "secret key", "secret data");
    copy.cancel(world.now, "secret cancellation");
    world.run_until(&mut copy, |it| it.payer.pending().is_empty());
    assert!(!has_sent(&copy, "secret") && has_sent(&copy, PAYEE));
    let content = request("secret key", "secret data").content();
    assert_eq!(copy.outcome("secret key").unwrap().1, Verdict::Paid(content));
    assert_eq!(copy.outcome("secret cancellation").unwrap().1, Verdict::Cancelled);
    assert_eq!(world.start(config(0)).index, copy.index);
}

#[test]
fn a_batch_that_threads_share_is_read_like_any_other() {
    let mut world = sealed_world();
    world.set_all(|it| (it.advice.bytes, it.advice.count) = (4_000_000, 5000));
    let mut copy = world.start(config(0));
    (0..5000).for_each(|key| _ = copy.pay(world.now, &key.to_string(), "data"));
    world.run_until(&mut copy, |it| it.payer.pending().is_empty());
    assert!(copy.sent.iter().any(|it| it.header.count > 1000));
    let keys = world.log.envelopes().into_iter().map(|(_, it, _)| it.key_as_text().into_owned());
    assert!(keys.eq((0..5000).map(|it| it.to_string())));
    assert_eq!(world.start(config(0)).index, copy.index);
}

#[test]
fn a_batch_that_is_held_back_over_several_charters_never_counts_and_its_key_is_paid_once() {
    for is_sealed in [false, true] {
        let mut world = if is_sealed { sealed_world() } else { World::new() };
        let mut copy = world.start(config(0));
        world.pay(&mut copy, "first");
        world.set_all(|it| it.conduct = Conduct::Withholds(2));
        copy.sent.clear();
        copy.pay(world.now, "k", "data");
        world.run_until(&mut copy, |it| !it.sent.is_empty());
        let held = copy.sent[0].clone();
        for _ in 0..3 {
            world.log.change_parties();
            assert_eq!(world.log.order(world.now, &held).kind(), SlotKind::Stale);
        }
        world.set_all(|it| it.conduct = Conduct::Honest);
        world.run_until(&mut copy, |it| it.is_saved("k"));
        assert_eq!(world.log.order(world.now, &held).kind(), SlotKind::Stale);
        assert_eq!(world.log.count("k"), 1);
        assert!(matches!(world.log.raw_meanings().pop(), Some((_, Some(Meaning::Sealed(..)), _))));
    }
}

#[test]
fn a_restart_under_a_later_charter_makes_a_batch_again_as_it_was_sealed() {
    let mut world = sealed_world();
    let mut copy = world.start(config(0));
    world.pay(&mut copy, "first");
    copy.sent.clear();
    world.set_all(|it| it.conduct = Conduct::Withholds(2));
    copy.pay(world.now, "k", "data");
    world.run_until(&mut copy, |it| !it.sent.is_empty());
    world.log.order(world.now, &copy.sent[0]);
    world.log.change_parties();
    copy.config.cluster = world.log.cluster.clone();
    copy.restart(world.now);
    assert_eq!(copy.payer.unanswered(), 1);
    world.set_all(|it| it.conduct = Conduct::Honest);
    world.run_until(&mut copy, |it| it.is_saved("k"));
    assert_eq!((world.log.count("k"), copy.downloads), (1, 0));
}

#[test]
fn a_writer_that_was_stopped_when_parties_were_listed_signs_nothing_in_the_clear() {
    let mut world = World::new();
    let mut copy = world.start(config(0));
    world.pay(&mut copy, "first");
    world.log.change_parties();
    copy.restart(world.now);
    copy.pay(world.now, "k", "secret");
    assert_eq!(copy.payer.unanswered(), 0);
    world.run_until(&mut copy, |it| it.is_saved("k"));
    assert!(!has_sent(&copy, "secret"));
}

#[test]
fn a_copy_without_the_present_view_key_signs_nothing_until_it_is_given_that() {
    let mut world = sealed_world();
    let mut copy = world.start(holding([1]));
    world.pay(&mut copy, "first");
    world.log.change_parties();
    world.run_until(&mut copy, |it| it.payer.lacks_view_key().is_some());
    copy.sent.clear();
    copy.pay(world.now, "k", "data");
    world.run_for(&mut copy, seconds(30));
    assert_eq!(copy.payer.lacks_view_key(), lacks(2));
    assert!(copy.sent.iter().all(|it| it.bytes.is_empty()));
    copy.config.view_keys.add([view_key(PAYER, 2)]);
    world.run_until(&mut copy, |it| it.is_saved("k"));
}

#[test]
fn an_empty_folder_without_a_former_view_key_takes_no_key_until_it_is_given_that() {
    let mut world = sealed_world();
    let mut writer = world.start(config(0));
    world.pay(&mut writer, "k");
    world.log.change_parties();
    world.pay(&mut writer, "later");
    let mut copy = Copy::new(world.now, holding([2]));
    world.run_for(&mut copy, seconds(10));
    assert_eq!((copy.payer.role(), copy.payer.lacks_view_key()), (Role::Starting, lacks(1)));
    copy.pay(world.now, "k", "data");
    world.run_for(&mut copy, seconds(10));
    assert!(copy.sent.is_empty());
    copy.config.view_keys.add([view_key(PAYER, 1)]);
    world.run_until(&mut copy, |it| it.payer.role() != Role::Starting);
    assert_eq!((&copy.index, world.log.count("k")), (&writer.index, 1));
}

#[test]
fn a_thiefs_broken_payment_stops_nobody_and_uses_up_its_key_only_if_its_body_opens() {
    let mut world = sealed_world();
    let mut copy = world.start(config(0));
    world.pay(&mut copy, "first");
    let cluster = world.log.cluster.clone();
    let forge = |key: &str, view_key: ViewKey, lie: fn(&mut Draft)| {
        let batch = (CLUSTER.id(), &cluster.rules().parties, ACCOUNT);
        let mut draft = Draft::new(batch, &view_key, (key, &[PAYEE], "data"));
        lie(&mut draft);
        draft.seal().bytes().clone()
    };
    let forged = [
        forge("no view key", view_key(PAYER, 0), |_| ()),
        forge("commitment", view_key(PAYER, 1), |it| it.committed[0] ^= 1),
        forge("count", view_key(PAYER, 1), |it| it.count = 200),
        forge("codec", view_key(PAYER, 1), |it| it.body[7] = 9),
        request("clear", "data").envelope().bytes().clone(),
    ];
    append(&mut world, 0, &Batch::of(forged).unwrap(), |_| ());
    let standby = world.start(config(0));
    world.run_until(&mut copy, |it| it.index == standby.index);
    assert_eq!(copy.index.len(), 3);
    assert!(request("codec", "data").differs_from(copy.outcome("codec").unwrap().1));
    assert!(!request("clear", "data").differs_from(copy.outcome("clear").unwrap().1));
    for key in ["no view key", "commitment", "count"] {
        world.pay(&mut copy, key);
        assert!(copy.is_saved(key) && world.log.count(key) == 1);
    }
}

/// In the clear, its second topic may have been another payee's.
#[test]
fn a_pending_payment_that_its_payee_can_read_is_paid_though_the_next_charter_refuses_a_topic() {
    for was_sealed in [true, false] {
        let mut world = World::new();
        if was_sealed {
            world.log.change_parties_and_rule(false);
        }
        let mut copy = world.start(config(0));
        let envelope = Envelope::payment(b"tagged", [PAYEE, "other"], b"data").unwrap();
        copy.offer(world.now, Request::new(envelope));
        world.log.change_parties();
        world.pay(&mut copy, "later");
        assert_eq!(copy.outcome("tagged").unwrap().1 != Verdict::Cancelled, was_sealed);
        assert_eq!(world.start(config(0)).index, copy.index);
    }
}

#[test]
fn a_pending_payment_that_the_next_charter_refuses_is_cancelled() {
    let mut world = World::new();
    let mut copy = world.start(config(0));
    let too_large = vec![1; Sealed::MAX_ENVELOPE_BYTES];
    for (key, topic, data) in [("unowned", "other", &b"data"[..]), ("large", PAYEE, &too_large)] {
        let request = Request::new(Envelope::payment(key.as_bytes(), [topic], data).unwrap());
        assert!(matches!(copy.offer(world.now, request), Some(Admission::New(_))));
    }
    world.log.change_parties();
    world.pay(&mut copy, "owned");
    let verdicts = ["unowned", "large"].map(|key| copy.outcome(key).unwrap().1);
    assert!(copy.is_saved("owned") && verdicts == [Verdict::Cancelled; 2]);
    assert_eq!(world.start(config(0)).index, copy.index);
}
