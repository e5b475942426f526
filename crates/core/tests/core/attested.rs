//! Pages that rest on attestations, and what a payee believes of them (rules U5 and X15).

use serde_json::json;
use tidelog_core::*;

use crate::epochs::mirror;
use crate::report::{Report, attester};
use crate::signed_log::{ACME, BOLT, SignedLog, payment};

const MIRRORS: [u8; 3] = [4, 5, 6];
const SOURCE: NodeId = NodeId(4);
/// In [`SignedLog::of_every_kind`], the slot in which Acme pays Bob, and the stale copy of that.
const PAID: usize = 4;
const STALE: usize = 5;

impl Report {
    fn honest(log: &SignedLog) -> Self {
        let (committee, batches) = (log.committee.clone(), log.batches.clone());
        Self { committee, chain: log.chain_proof(), leaves: log.leaves(), batches }
    }

    /// What it tells Bob of `slot`, with the attestations of `signers`.
    fn claim(&self, slot: usize, signers: &[u8]) -> Claim {
        let mut claim =
            verify(&self.committee, slot, self.page("bob", slot..slot + 1)).unwrap().remove(0);
        self.attest_to(&mut claim, signers);
        claim
    }

    fn attest_to(&self, claim: &mut Claim, signers: &[u8]) {
        for id in signers {
            let word = self.attestation(*id, claim.block());
            assert!(claim.hear(&*self.committee, &attester(*id), &word));
        }
    }
}

fn verify(
    committee: &Committee,
    first: usize,
    page: AttestedPage,
) -> Result<Vec<Claim>, ProofError> {
    AttestedStream::default().verify(committee, Slot(first as u64), b"bob", page)
}

fn payee() -> Payee {
    Payee::new(Signers::listed(&Mirrors::new(MIRRORS.map(mirror).into(), 2).unwrap()).unwrap())
}

/// The ruling after all disputes, and how many batches or blocks had to be fetched for it.
fn settle(payee: &mut Payee, log: &SignedLog, source: NodeId, claim: &Claim) -> (Ruling, usize) {
    for fetched in 0..5 {
        match payee.rule(source, claim) {
            Ruling::Judge(slot) => {
                payee.judge(source, claim, slot, log.batches.get(slot.0 as usize))
            }
            Ruling::JudgeBlock => judge_block(payee, log),
            ruling => return (ruling, fetched),
        }
    }
    panic!("the same dispute comes up again and again");
}

fn judge_block(payee: &mut Payee, log: &SignedLog) {
    for slot in payee.contested_slots() {
        let at = slot.0 as usize;
        payee.judge_contested(slot, log.leaves()[at].kind, log.batches.get(at));
    }
}

fn nodes<const N: usize>(ids: [u16; N]) -> [Culprit; N] {
    ids.map(|it| Culprit::Node(NodeId(it)))
}

fn culprits(payee: &Payee) -> Vec<Culprit> {
    payee.culprits().iter().map(|(it, _)| *it).collect()
}

/// Batches that hide, invent and change Acme's payment, and an invalid one.
fn lies() -> [Option<Batch>; 4] {
    let changed = Envelope::payment(b"invoice-1", ["bob"], b"pay 99").unwrap().bytes().clone();
    [
        Batch::of([payment("invoice-1", "carol")]),
        Batch::of([payment("invoice-1", "bob"), payment("invented", "bob")]),
        Batch::of([changed]),
        None,
    ]
}

/// Orders a batch in which Acme pays Carol, and has signed the topics root of one that pays Bob. Returns the latter.
fn cheat(log: &mut SignedLog) -> Batch {
    let [real, shown] = ["carol", "bob"].map(|topic| Batch::of([payment("k", topic)]).unwrap());
    let mut signed = log.sign_next(ACME, &real);
    signed.header.part.topics =
        TopicIndex::of(&shown, SlotKind::Counted(ACME), SlotTime::Unknown).root();
    signed.header = log.signer(ACME, 0).sign_header(&log.counting(), signed.header);
    assert_eq!(log.order([SignedLog::carried(&signed)]), [SlotKind::Counted(ACME)]);
    shown
}

#[test]
fn every_range_of_slots_lists_what_a_checkpoint_proves() {
    let log = SignedLog::of_every_kind();
    let (report, proven, end) = (Report::honest(&log), log.topic_page("bob"), log.batches.len());
    for (first, end) in (0..end).flat_map(|first| (first + 1..=end).map(move |end| (first, end))) {
        let mut slots = Vec::new();
        for mut claim in verify(&log.committee, first, report.page("bob", first..end)).unwrap() {
            report.attest_to(&mut claim, &[5, 6]);
            assert_eq!(payee().rule(SOURCE, &claim), Ruling::Accept);
            slots.extend(
                claim.take_slots().into_iter().map(|it| (it.slot, it.kind.account(), it.payments)),
            );
        }
        let expected = (first..end).map(|at| {
            let slot = proven.slots[at].clone();
            (Slot(at as u64), slot.kind.account(), slot.contents.unwrap().topic.payments)
        });
        assert_eq!(slots, Vec::from_iter(expected));
    }
}

#[test]
fn a_page_cannot_change_the_order_or_the_marks() {
    fn marked(page: &mut AttestedPage) -> (&mut Account, &mut KeyNumber, &mut TopicProof) {
        let AttestedSlot::Marked { account, key, proof, .. } = &mut page.parts[2].slots[0] else {
            panic!("the slot has no mark")
        };
        (account, key, proof)
    }
    let log = SignedLog::of_every_kind();
    let header = log.leaves()[PAID].header;
    let changes: [&dyn Fn(&mut AttestedPage); 12] = [
        &|page| page.acks.truncate(1),
        &|page| page.blocks.clear(),
        &|page| page.blocks[0].cut = Digest::ZERO,
        &|page| page.blocks[2].accounts_root = None,
        &|page| _ = page.parts.remove(1),
        &|page| page.parts[2].slots.swap(0, 2),
        &|page| page.parts[2].slots.clear(),
        &|page| page.parts[2].slots.extend_from_within(..1),
        &|page| page.parts[2].slots[0] = AttestedSlot::Unmarked { header, unsigned: None },
        &|page| *marked(page).0 = BOLT,
        &|page| *marked(page).1 = KeyNumber(1),
        &|page| marked(page).2.payments.clear(),
    ];
    for (number, change) in changes.iter().enumerate() {
        let mut page = Report::honest(&log).page("bob", 0..log.batches.len());
        change(&mut page);
        assert!(verify(&log.committee, 0, page).is_err(), "change {number}");
    }
}

#[test]
fn an_unmarked_slot_lists_nothing_after_the_cut_over() {
    let log = SignedLog::of_every_kind();
    let page = Report::honest(&log)
        .lying(STALE, Some(log.batches[STALE].clone()))
        .page("bob", STALE..STALE + 1);
    assert_eq!(verify(&log.committee, STALE, page), Err(ProofError::Uncounted));
}

#[test]
fn a_claim_needs_as_many_different_signers_as_must_agree() {
    let log = SignedLog::of_every_kind();
    let (honest, lying) = (Report::honest(&log), Report::honest(&log).lying(PAID, None));
    let rule = |agreeing: &[u8], dissenting: &[u8]| {
        let mut claim = honest.claim(PAID, agreeing);
        lying.attest_to(&mut claim, dissenting);
        settle(&mut payee(), &log, SOURCE, &claim)
    };
    assert_eq!(rule(&[4, 4, 7], &[]), (Ruling::Wait, 0));
    assert_eq!(rule(&[4, 6], &[7]), (Ruling::Accept, 0));
    assert_eq!(rule(&[], &[5, 6]), (Ruling::Refuse, 0));
    assert_eq!(rule(&[4], &[5]), (Ruling::Wait, 1));
    assert_eq!(rule(&[4, 6], &[5]), (Ruling::Accept, 1));
    assert_eq!(rule(&[4], &[5, 6]), (Ruling::Refuse, 1));
}

#[test]
fn a_dissent_stops_every_claim_until_the_whole_block_is_judged_and_costs_one_block() {
    let (log, mut payee) = (SignedLog::of_every_kind(), payee());
    let (honest, lying) = (Report::honest(&log), Report::honest(&log).lying(PAID, None));
    let contradicted = |slot| {
        let mut claim = honest.claim(slot, &[4, 6]);
        lying.attest_to(&mut claim, &[5]);
        claim
    };
    assert_eq!(payee.rule(SOURCE, &contradicted(STALE)), Ruling::JudgeBlock);
    let slots = payee.contested_slots();
    assert_eq!(slots.len(), contradicted(STALE).block().slot_count as usize);
    for slot in slots {
        // Another read of the same payee has not heard the dissent.
        assert_eq!(payee.rule(SOURCE, &honest.claim(PAID, &[4, 6])), Ruling::JudgeBlock);
        let at = slot.0 as usize;
        payee.judge_contested(slot, log.leaves()[at].kind, log.batches.get(at));
    }
    assert_eq!(culprits(&payee), nodes([5]));
    assert_eq!(payee.rule(SOURCE, &contradicted(PAID)), Ruling::Accept);
}

#[test]
fn one_honest_mirror_that_is_heard_convicts_all_that_lie_with_a_payer() {
    let mut log = SignedLog::of_every_kind();
    let (shown, slot) = (cheat(&mut log), log.batches.len() - 1);
    let lying = Report::honest(&log).lying(slot, Some(shown));
    for is_late in [false, true] {
        let (mut payee, mut claim) = (payee(), lying.claim(slot, &[4, 5]));
        if is_late {
            assert_eq!(payee.rule(SOURCE, &claim), Ruling::Accept);
        }
        Report::honest(&log).attest_to(&mut claim, &[6]);
        payee.review(&claim);
        assert!(!payee.refutes(&claim), "it is not judged yet");
        assert_eq!(settle(&mut payee, &log, SOURCE, &claim), (Ruling::Refuse, 1));
        assert!(payee.refutes(&claim));
        assert_eq!(culprits(&payee), nodes([4, 5]));
    }
}

#[test]
fn a_dissent_that_is_not_judged_yet_outlasts_a_handover() {
    let (log, mut before, mut after) = (SignedLog::of_every_kind(), payee(), payee());
    let mut claim = Report::honest(&log).claim(PAID, &[4]);
    Report::honest(&log).lying(PAID, None).attest_to(&mut claim, &[5]);
    before.review(&claim);
    after.inherit(&before, Some);
    let unaware = Report::honest(&log).claim(PAID, &[4, 6]);
    assert_eq!(settle(&mut after, &log, SOURCE, &unaware), (Ruling::Accept, 1));
    assert_eq!(culprits(&after), nodes([5]));
}

#[test]
fn all_mirrors_together_cannot_misreport_an_honest_payer() {
    let log = SignedLog::of_every_kind();
    for lie in lies() {
        let (mut payee, claim) =
            (payee(), Report::honest(&log).lying(PAID, lie).claim(PAID, &MIRRORS));
        assert_eq!(settle(&mut payee, &log, SOURCE, &claim), (Ruling::Refuse, 1));
        assert_eq!(culprits(&payee), MIRRORS.map(|it| Culprit::Node(NodeId(it.into()))));
        assert!(payee.has_too_few_signers());
    }
}

#[test]
fn a_faulty_mirror_counts_no_more_and_its_lie_is_fetched_once() {
    let (log, mut payee) = (SignedLog::of_every_kind(), payee());
    let (honest, lying) = (Report::honest(&log), Report::honest(&log).lying(PAID, None));
    let mut settle = |source, claim| settle(&mut payee, &log, NodeId(source), &claim);
    assert_eq!(settle(4, lying.claim(PAID, &[])), (Ruling::Refuse, 1));
    assert_eq!(settle(4, honest.claim(PAID, &[5, 6])), (Ruling::Refuse, 0));
    assert_eq!(settle(5, honest.claim(PAID, &[4, 5])), (Ruling::Wait, 0));
    assert_eq!(settle(5, honest.claim(PAID, &[5, 6])), (Ruling::Accept, 0));
    assert_eq!(settle(6, lying.claim(PAID, &[])), (Ruling::Refuse, 0));
    assert_eq!(culprits(&payee), [4, 6].map(|it| Culprit::Node(NodeId(it))));
}

#[test]
fn a_faulty_mirror_stays_proven_under_the_number_that_a_charter_gives_it() {
    let (log, mut before, mut after) = (SignedLog::of_every_kind(), payee(), payee());
    let lie = Report::honest(&log).lying(PAID, None);
    for source in [4, 6] {
        settle(&mut before, &log, NodeId(source), &lie.claim(PAID, &[]));
    }
    after.inherit(&before, |it| (it == NodeId(4)).then_some(NodeId(9)));
    assert_eq!(culprits(&after), [Culprit::Node(NodeId(9))]);
}

#[test]
fn a_lying_payer_costs_one_download_and_weakens_no_other_key() {
    let (mut log, mut payee) = (SignedLog::of_every_kind(), payee());
    for downloads in [1, 0] {
        cheat(&mut log);
        let mut claim = Report::honest(&log).claim(log.batches.len() - 1, &[4, 5]);
        assert_eq!(settle(&mut payee, &log, SOURCE, &claim), (Ruling::Accept, downloads));
        assert_eq!(claim.take_slots()[0].payments, []);
    }
    assert_eq!(culprits(&payee), [Culprit::Key(ACME, KeyNumber(0))]);

    log.order([log.takeover(ACME, 1, 1)]);
    log.order([log.next(ACME, &Batch::of([payment("spare", "bob")]).unwrap())]);
    let hidden = Report::honest(&log)
        .lying(log.batches.len() - 1, None)
        .claim(log.batches.len() - 1, &MIRRORS);
    assert_eq!(settle(&mut payee, &log, SOURCE, &hidden), (Ruling::Refuse, 1));
}

#[test]
fn a_lying_payer_with_one_mirror_cannot_show_what_its_batch_lacks() {
    let mut log = SignedLog::of_every_kind();
    let shown = cheat(&mut log);
    let slot = log.batches.len() - 1;
    let mut claim = Report::honest(&log).lying(slot, Some(shown)).claim(slot, &[4]);
    assert_eq!(payee().rule(SOURCE, &claim), Ruling::Wait);
    Report::honest(&log).attest_to(&mut claim, &[5, 6]);
    assert_eq!(settle(&mut payee(), &log, SOURCE, &claim), (Ruling::Refuse, 1));
}

#[test]
fn signers_that_could_not_agree_or_would_count_twice_are_refused() {
    let new = |ids: &[u8], agree| Signers::new(ids.iter().map(|it| attester(*it)).collect(), agree);
    assert_eq!(new(&[4, 5], 0), Err(SignersError::Agree(2)));
    assert_eq!(new(&[4, 5], 3), Err(SignersError::Agree(2)));
    assert_eq!(new(&[4, 4], 2), Err(SignersError::Repeated("mirror-4".into())));
    assert_eq!(Signers::listed(&Mirrors::new(vec![mirror(4)], 0).unwrap()), None);
}

#[test]
fn the_formats_of_attested_pages_are_the_published_ones() {
    let mut log = SignedLog::of_every_kind();
    cheat(&mut log);
    let report = Report::honest(&log);
    let page = |(topic, from, until)| json!({ "topic": topic, "from": from, "page": report.page(topic, from..until) });
    let attestations = log.blocks[1..].iter().map(|it| report.attestation(4, &it.block));
    let vectors = json!({
        "charter": log.committee.membership(),
        "mirror": mirror(4),
        "attestations": Vec::from_iter(attestations),
        "pages": ([("bob", 0, 7), ("carol", 5, 7), ("carol", 7, 8)].map(page)),
    });
    crate::golden::assert_published("vectors/attested.json", &vectors);
}
