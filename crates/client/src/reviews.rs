//! The claims that a client's reads have taken before every signer was heard, and those of them
//! that have turned out false (rule X15).
//!
//! A read keeps such claims only while its requests are open. Whatever closes those, be it the end
//! of a page, a pause, a fallback or a handover, the claims come here, and
//! [`late_check`](crate::late_check) goes on asking the signers about them.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidelog_core::{
    Attestation, Attester, Block, BlockNumber, Claim, Digest, NodeId, Payee, Signers, Slot, Stance,
};
use tokio::sync::watch;

use crate::members::Members;

/// The most claims that are kept, at about 500 bytes each. They pile up while a signer is down.
const KEPT: usize = 4096;
/// So many are then dropped, in the order in which they came. As many of the newest blocks are
/// spared, so that a read of old slots cannot push out the claims of a follower.
const DROPPED: usize = KEPT / 4;

/// What all clones of one client share, through all epochs.
#[derive(Clone, Default)]
pub(crate) struct Reviews {
    pub open: watch::Sender<Open>,
    pub record: watch::Sender<Record>,
}

/// The claims on which some signer is silent, or whose contest is yet to be judged.
#[derive(Default)]
pub(crate) struct Open {
    claims: BTreeMap<(BlockNumber, Digest), Kept>,
    arrivals: u64,
    /// The epoch and the number of culprits with which they were all reviewed last.
    reviewed_with: (u64, usize),
}

struct Kept {
    claim: Claim,
    /// The epoch and the signers by which it numbers those that it has heard.
    numbering: Arc<(u64, Signers)>,
    arrival: u64,
}

/// What has been refuted.
#[derive(Default)]
pub(crate) struct Record {
    /// In the order in which they were found. Each takes `agree` signers that lie.
    pub refutations: Vec<Refutation>,
}

pub(crate) struct Refutation {
    /// The first slot of the block.
    pub slot: Slot,
    root: Digest,
}

impl Open {
    /// The blocks on which `signer` has not been heard, in the log's order.
    pub fn unheard(&self, signer: NodeId) -> impl DoubleEndedIterator<Item = &Block> {
        let claims = self.claims.values().map(|it| &it.claim);
        claims.filter(move |it| !it.has_heard(signer)).map(Claim::block)
    }

    fn make_room(&mut self) {
        if self.claims.len() > KEPT {
            let older = self.claims.iter().rev().skip(DROPPED);
            let mut older = Vec::from_iter(older.map(|(key, it)| (it.arrival, *key)));
            older.sort_unstable();
            older[..DROPPED].iter().for_each(|(_, key)| _ = self.claims.remove(key));
        }
    }
}

impl Reviews {
    /// Takes over the `claims` of a read that has had these `signers` in `epoch`.
    pub fn take_over(
        &self,
        members: &Members,
        (epoch, signers): (u64, &Signers),
        claims: Vec<Claim>,
    ) {
        if claims.is_empty() {
            return;
        }
        let numbering = Arc::new((epoch, signers.clone()));
        self.open.send_modify(|open| {
            for claim in claims {
                open.arrivals += 1;
                let key = (claim.block().number, claim.root());
                let mut kept = Kept { claim, numbering: numbering.clone(), arrival: open.arrivals };
                if self.review(members, &mut kept) {
                    open.claims.entry(key).or_insert(kept);
                }
            }
            open.make_room();
        });
    }

    /// Gives the claims what `signer` has said in the epoch of `members`. It stops at the first word
    /// that does not verify, and returns whether there was none.
    pub fn hear(&self, members: &Members, signer: &Attester, words: &[Attestation]) -> bool {
        let mut is_sound = true;
        self.open.send_if_modified(|open| {
            open.claims.retain(|_, kept| {
                let word = words.binary_search_by_key(&kept.claim.block().end_slot(), |it| it.end);
                let Ok(at) = word else { return true };
                if is_sound && kept.numbering.0 == members.epoch() {
                    is_sound = kept.claim.hear(&*members.committee, signer, &words[at]);
                }
                self.review(members, kept)
            });
            false
        });
        is_sound
    }

    /// Reviews all claims, if the client has convicted anybody or entered an epoch since it last did.
    pub fn update(&self, members: &Members) {
        let Ok(Some(findings)) = &members.findings else { return };
        let now = (members.epoch(), findings.borrow().payee.culprits().len());
        self.open.send_if_modified(|open| {
            let is_news = open.reviewed_with < now;
            if is_news {
                open.reviewed_with = now;
                open.claims.retain(|_, kept| self.review(members, kept));
            }
            is_news
        });
    }

    /// The start of the first block whose claim is kept or refuted.
    pub fn first_unsettled(&self) -> Option<Slot> {
        let open = self.open.borrow().claims.values().map(|it| it.claim.block().first_slot).min();
        let refutations = &self.record.borrow().refutations;
        refutations.iter().map(|it| it.slot).chain(open).min()
    }

    /// Notes that an accepted `claim` is false.
    pub fn refute(&self, claim: &Claim) {
        let (slot, root) = (claim.block().first_slot, claim.root());
        self.record.send_if_modified(|Record { refutations }| {
            let is_new = refutations.iter().all(|it| (it.slot, it.root) != (slot, root));
            if is_new {
                tracing::error!(%slot, "signers have lied together with a payer, so discard what reads by topic have given from this slot on");
                refutations.push(Refutation { slot, root });
            }
            is_new
        });
    }

    /// Returns whether the claim has to be kept.
    fn review(&self, members: &Members, Kept { claim, numbering, .. }: &mut Kept) -> bool {
        let Ok(Some(findings)) = &members.findings else { return true };
        if numbering.0 > members.epoch() {
            return true;
        }
        findings.update(|it| {
            let payee = &mut it.payee;
            if numbering.0 < members.epoch() {
                // What a key has attested to is not held against the key that replaces it.
                claim.renumber(|id| {
                    let key = numbering.1.iter().find(|it| it.id == id)?.key;
                    Some(payee.signers().iter().find(|it| it.key == key)?.id)
                });
                *numbering = Arc::new((members.epoch(), payee.signers().clone()));
            }
            payee.review(claim);
            let is_refuted = payee.refutes(claim);
            if is_refuted {
                self.refute(claim);
            }
            let has = |stance| has_stance(payee, claim, stance);
            !is_refuted && (has(Stance::Silent) || has(Stance::Dissents))
        })
    }
}

/// Whether any signer has this `stance` on `claim`.
pub(crate) fn has_stance(payee: &Payee, claim: &Claim, stance: Stance) -> bool {
    payee.signers().iter().any(|it| payee.stance(it.id, claim) == stance)
}
