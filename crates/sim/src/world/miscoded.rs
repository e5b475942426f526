//! Rule F6, checked against what the liars know: each of their batches gets the verdict that its
//! flaws call for, and is read as the bytes that they coded, also by a client that verifies it (O7).
//! Whatever a page receipt for it could prove is what is read (P7).

use tidelog_core::Body;
use tidelog_protocol::retrieval::Entry;
use tidelog_protocol::wire::retrieval::{Form, Message, Question, Request};
use tidelog_store::Judged;

use super::World;
use crate::network::HostId;

impl World {
    /// Checks that an honest validator asks for second paths only of batches that are unclean (R2).
    pub(super) fn check_second_pass(&self, host: HostId, message: &Message) {
        let Message::Request(Request { question, .. }) = message else { return };
        let Question::Batches { form: Form::Unclean, slots, .. } = question else { return };
        for (slot, header) in slots.iter().filter_map(|it| Some((it, self.truth.header_at(*it)?))) {
            let liars = self.hosts[header.lane.index()].misbehaviour.as_ref();
            // The liars keep no record of their `bad-encoding` batches.
            let may_be_unclean = liars.is_some_and(|liars| {
                liars.miscoding(header).is_none_or(|it| it.verdict() != Judged::Clean)
            });
            assert!(
                may_be_unclean,
                "same bytes: validator {host} takes the clean batch at slot {slot} for unclean"
            );
        }
    }

    /// Checks an entry that an honest validator gives its readers.
    pub(super) fn check_miscoded(&mut self, entry: &Entry) {
        let liars =
            self.hosts.get(entry.header.lane.index()).and_then(|it| it.misbehaviour.as_ref());
        let Some(coding) = liars.and_then(|it| it.miscoding(&entry.header)) else { return };
        let (slot, expected) = (entry.slot(), coding.verdict());
        let batch = (expected != Judged::Invalid).then(|| coding.batch());
        assert!(
            entry.batch.as_ref() == batch
                && entry.recoding.is_some() == (expected == Judged::Mended),
            "same bytes: slot {slot} is not read as the {expected:?} batch that it is"
        );
        let judge = |body: Body| body.judge(self.verifier().sizes().at(slot), slot, &entry.header);
        assert!(
            entry.body().is_none_or(|body| judge(body) == Ok(entry.batch.clone())),
            "same bytes: a verified read of slot {slot} would fail or differ"
        );
        // The audit holds every later reader of the slot against the first.
        if self.audit.has_read(slot) {
            return;
        }
        for (index, transaction, proof) in coding.page_proofs(&entry.header) {
            let claim = [(index, &transaction[..])];
            let holds =
                proof.verify(self.verifier().sizes().at(slot), &entry.header, claim).is_ok();
            let read = entry.batch.as_ref().and_then(|it| it.transactions().nth(index as usize));
            assert!(
                !holds || read == Some(&transaction),
                "saved stays: a page receipt proves other bytes at index {index} of slot {slot}"
            );
            self.audit.proven_in_mended += usize::from(holds && expected == Judged::Mended);
        }
    }
}
