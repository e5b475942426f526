//! Pages that rest on attestations, and what a payee believes of them (rules U5 and X15).

use serde_json::json;
use tidelog_core::*;

use crate::epochs::{attest, attester, mirror};
use crate::signed_log::{ACME, BOLT, SignedLog, payment};

const MIRRORS: [u8; 3] = [4, 5, 6];
const SOURCE: NodeId = NodeId(4);
/// In [`SignedLog::of_every_kind`], the slot in which Acme pays Bob, and the stale copy of that.
const PAID: usize = 4;
const STALE: usize = 5;

/// The log as some mirrors report it.
struct Report<'a> {
    log: &'a SignedLog,
    leaves: Vec<Leaf>,
    batches: Vec<Batch>,
}

impl<'a> Report<'a> {
    fn honest(log: &'a SignedLog) -> Self {
        Self { log, leaves: log.leaves(), batches: log.batches.clone() }
    }

    /// Says that Acme has paid `batch` at `slot`, or else that the batch there is invalid.
    fn lying(log: &'a SignedLog, slot: usize, batch: Option<Batch>) -> Self {
        let mut report = Self::honest(log);
        let leaf = &mut report.leaves[slot];
        leaf.kind = SlotKind::Counted(ACME);
        leaf.contents = batch.as_ref().map(|it| Contents::of(it, leaf.kind));
        report.batches[slot] = batch.unwrap_or_default();
        report
    }

    fn tree(&self, block: &Block) -> merkle::Tree {
        Attestation::tree(&self.leaves[block.first_slot.0 as usize..block.end_slot().0 as usize])
    }

    fn attestation(&self, id: u8, block: &Block) -> Attestation {
        attest(id, &*self.log.committee, block, self.tree(block).root())
    }

    fn page(&self, topic: &str, slots: std::ops::Range<usize>) -> AttestedPage {
        let (ChainProof { links, acks }, topic) = (self.log.chain_proof(), topic.as_bytes());
        let part = |link: &ChainLink| {
            let own =
                Vec::from_iter(slots.clone().filter(|it| link.block.contains(Slot(*it as u64))));
            let prove =
                |at: &usize| TopicIndex::of(&self.batches[*at], self.leaves[*at].kind).prove(topic);
            let first = Slot(*own.first()? as u64);
            BlockPart::new((link, &self.tree(&link.block)), first, topic, own.iter().map(prove))
        };
        let blocks = links.iter().map(|it| it.block).collect();
        AttestedPage { blocks, acks, parts: links.iter().filter_map(part).collect() }
    }

    /// What it tells Bob of `slot`, with the attestations of `signers`.
    fn claim(&self, slot: usize, signers: &[u8]) -> Claim {
        let mut claim = verify(self.log, slot, self.page("bob", slot..slot + 1)).unwrap().remove(0);
        self.attest_to(&mut claim, signers);
        claim
    }

    fn attest_to(&self, claim: &mut Claim, signers: &[u8]) {
        for id in signers {
            let word = self.attestation(*id, claim.block());
            assert!(claim.hear(&*self.log.committee, &attester(*id), &word));
        }
    }
}

fn verify(log: &SignedLog, first: usize, page: AttestedPage) -> Result<Vec<Claim>, ProofError> {
    AttestedStream::default().verify(&*log.committee, Slot(first as u64), b"bob", page)
}

fn payee() -> Payee {
    Payee::new(Signers::listed(&Mirrors::new(MIRRORS.map(mirror).into(), 2).unwrap()).unwrap())
}

/// The ruling after all disputes, and how many batches had to be fetched for it.
fn settle(payee: &mut Payee, log: &SignedLog, source: NodeId, claim: &Claim) -> (Ruling, usize) {
    for fetched in 0..5 {
        match payee.rule(source, claim) {
            Ruling::Judge(slot) => {
                payee.judge(source, claim, slot, log.batches.get(slot.0 as usize))
            }
            ruling => return (ruling, fetched),
        }
    }
    panic!("the same dispute comes up again and again");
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
    signed.header.part.topics = TopicIndex::of(&shown, SlotKind::Counted(ACME)).root();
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
        for mut claim in verify(&log, first, report.page("bob", first..end)).unwrap() {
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
        assert!(verify(&log, 0, page).is_err(), "change {number}");
    }
}

#[test]
fn an_unmarked_slot_lists_nothing_after_the_cut_over() {
    let log = SignedLog::of_every_kind();
    let page =
        Report::lying(&log, STALE, Some(log.batches[STALE].clone())).page("bob", STALE..STALE + 1);
    assert_eq!(verify(&log, STALE, page), Err(ProofError::Uncounted));
}

#[test]
fn a_claim_needs_as_many_different_signers_as_must_agree() {
    let log = SignedLog::of_every_kind();
    let (honest, lying) = (Report::honest(&log), Report::lying(&log, PAID, None));
    let rule = |agreeing: &[u8], dissenting: &[u8]| {
        let mut claim = honest.claim(PAID, agreeing);
        lying.attest_to(&mut claim, dissenting);
        payee().rule(SOURCE, &claim)
    };
    assert_eq!(rule(&[4, 4, 7], &[]), Ruling::Wait);
    assert_eq!(rule(&[4], &[5]), Ruling::Wait);
    assert_eq!(rule(&[4, 6], &[5]), Ruling::Accept);
    assert_eq!(rule(&[4], &[5, 6]), Ruling::Refuse);
}

#[test]
fn all_mirrors_together_cannot_misreport_an_honest_payer() {
    let log = SignedLog::of_every_kind();
    for lie in lies() {
        let (mut payee, claim) = (payee(), Report::lying(&log, PAID, lie).claim(PAID, &MIRRORS));
        assert_eq!(settle(&mut payee, &log, SOURCE, &claim), (Ruling::Refuse, 1));
        assert_eq!(culprits(&payee), MIRRORS.map(|it| Culprit::Node(NodeId(it.into()))));
        assert!(payee.has_too_few_signers());
    }
}

#[test]
fn a_faulty_mirror_counts_no_more_and_its_lie_is_fetched_once() {
    let (log, mut payee) = (SignedLog::of_every_kind(), payee());
    let (honest, lying) = (Report::honest(&log), Report::lying(&log, PAID, None));
    let mut settle = |source, claim| settle(&mut payee, &log, NodeId(source), &claim);
    assert_eq!(settle(4, lying.claim(PAID, &[])), (Ruling::Refuse, 1));
    assert_eq!(settle(4, honest.claim(PAID, &[5, 6])), (Ruling::Refuse, 0));
    assert_eq!(settle(5, honest.claim(PAID, &[4, 5])), (Ruling::Wait, 0));
    assert_eq!(settle(5, honest.claim(PAID, &[5, 6])), (Ruling::Accept, 0));
    assert_eq!(settle(6, lying.claim(PAID, &[])), (Ruling::Refuse, 0));
    assert_eq!(culprits(&payee), [4, 6].map(|it| Culprit::Node(NodeId(it))));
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
    let hidden =
        Report::lying(&log, log.batches.len() - 1, None).claim(log.batches.len() - 1, &MIRRORS);
    assert_eq!(settle(&mut payee, &log, SOURCE, &hidden), (Ruling::Refuse, 1));
}

#[test]
fn a_lying_payer_with_one_mirror_cannot_show_what_its_batch_lacks() {
    let mut log = SignedLog::of_every_kind();
    let shown = cheat(&mut log);
    let slot = log.batches.len() - 1;
    let mut claim = Report::lying(&log, slot, Some(shown)).claim(slot, &[4]);
    assert_eq!(payee().rule(SOURCE, &claim), Ruling::Wait);
    Report::honest(&log).attest_to(&mut claim, &[5, 6]);
    assert_eq!(payee().rule(SOURCE, &claim), Ruling::Refuse);
}

#[test]
fn signers_that_could_not_agree_or_would_count_twice_are_refused() {
    let new = |ids: &[u8], agree| Signers::new(ids.iter().map(|it| attester(*it)).collect(), agree);
    assert_eq!(new(&[4, 5], 0), Err(SignersError::Agree(2)));
    assert_eq!(new(&[4, 5], 3), Err(SignersError::Agree(2)));
    assert_eq!(new(&[4, 4], 2), Err(SignersError::Repeated("node-4".into())));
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
