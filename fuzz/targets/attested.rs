//! Attested pages, bent, with mirrors that attest to whatever a page claims. A payee still takes exactly the true
//! payments of an honest payer, or nothing.
#![no_main]

#[allow(dead_code)]
#[path = "../../crates/core/tests/core/report.rs"]
mod report;
#[allow(dead_code)]
#[path = "../../crates/core/tests/core/signed_log.rs"]
mod signed_log;

use std::sync::LazyLock;

use prost::Message;
use report::{Report, attest, attester};
use signed_log::SignedLog;
use tidelog_api as api;
use tidelog_core::{SlotTime, AttestedStream, Payee, Ruling, Signers, Slot, TopicIndex};
use tidelog_fuzz::{Edit, bend};

static TRUTH: LazyLock<Report> = LazyLock::new(|| {
    let log = SignedLog::of_every_kind();
    Report {
        chain: log.chain_proof(),
        leaves: log.leaves(),
        committee: log.committee,
        batches: log.batches,
    }
});

libfuzzer_sys::fuzz_target!(|input: ([u8; 3], Vec<Edit>)| {
    let ([topic, first, count], edits) = (input.0.map(usize::from), input.1);
    let (topic, first) = (["ann", "bob", "carol"][topic % 3], first % TRUTH.leaves.len());
    let page = api::AttestedPage::from(TRUTH.page(topic, first..first + 1 + count % 8));
    let bent = api::decode_bounded::<api::AttestedPage>(bend(&page.encode_to_vec(), &edits).into());
    let Ok(Ok(page)) = bent.map(TryInto::try_into) else { return };
    let (committee, topic, mirror) = (&*TRUTH.committee, topic.as_bytes(), attester(4));
    let claims = AttestedStream::default().verify(committee, Slot(first as u64), topic, page);
    let mut payee = Payee::new(Signers::new(vec![mirror.clone()], 1).unwrap());
    for mut claim in claims.unwrap_or_default() {
        claim.hear(committee, &mirror, &attest(4, committee, claim.block(), claim.root()));
        while let Ruling::Judge(slot) = payee.rule(mirror.id, &claim) {
            payee.judge(mirror.id, &claim, slot, Some(&TRUTH.batches[slot.0 as usize]));
        }
        // Before the start of signing, no payer's signature stands against the mirrors' word.
        if payee.rule(mirror.id, &claim) != Ruling::Accept || claim.block().accounts_root.is_none()
        {
            continue;
        }
        for taken in claim.take_slots() {
            let (kind, batch) =
                (TRUTH.leaves[taken.slot.0 as usize].kind, &TRUTH.batches[taken.slot.0 as usize]);
            assert_eq!(taken.kind.account(), kind.account());
            assert_eq!(taken.payments, TopicIndex::of(batch, kind, SlotTime::Unknown).prove(topic).payments);
        }
    }
});
