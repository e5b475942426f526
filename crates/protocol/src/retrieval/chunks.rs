//! What is known of one batch, until it is enough for a verdict (rules R2 and R6).
//!
//! A batch is gathered in up to two passes. The first takes chunks with a path to the root, which is
//! all that a clean batch needs. The second begins once the batch is known to be unclean, and takes
//! only chunks with both paths. In either, validators that have judged the batch may say so:
//!
//! | so many say | that | and so |
//! | --- | --- | --- |
//! | f + 1 | it is unclean | the second pass begins |
//! | f + 1 | it is invalid | it is |
//! | k, each with its chunk | it is mended, and has one leaf and one new root | those chunks rebuild it, if that gives the leaf |
//!
//! Each validator counts once, so the second pass holds fewer than 2k + f chunks: three times the batch.

use std::collections::BTreeMap;
use std::mem;

use tidelog_core::{FingerprintedChunk, Thresholds, ValidatorId, ValidatorSet, VerifiedChunk};

use super::judge::{Claim, Material};

/// A search for evidence passes over as many verdicts as everybody would give in so many rounds, which
/// include one for full shares. It must then take them, since the chunks may be gone for good (rule H11).
const ROUNDS_FOR_EVIDENCE: usize = 8;

#[derive(Default)]
pub(super) struct Chunks {
    is_unclean: bool,
    /// The chunks of each pass. One of the first never stands in the way of its copy in the second.
    first: BTreeMap<ValidatorId, VerifiedChunk>,
    second: BTreeMap<ValidatorId, FingerprintedChunk>,
    say_unclean: ValidatorSet,
    say_invalid: ValidatorSet,
    /// Each validator's own chunk of the mended bytes, with the root and the leaf that it gave.
    recoded: BTreeMap<ValidatorId, (Claim, VerifiedChunk)>,
    /// What k have claimed in the last pass, and was false.
    refuted: Option<Claim>,
    /// For how many more verdicts only the batch's own chunks will do.
    verdicts_to_pass_over: usize,
    is_for_evidence: bool,
    has_heard_of_full_share: bool,
}

impl Chunks {
    /// The start of the second pass.
    pub fn unclean() -> Self {
        Self { is_unclean: true, ..Self::default() }
    }

    /// The second pass again. It passes over the forged chunks, which might always be the first to come.
    pub fn refuting(claim: Claim) -> Self {
        Self { refuted: Some(claim), ..Self::unclean() }
    }

    /// The same pass for a reader or for a share, which need the chunks themselves and not a verdict (rule R8).
    pub fn for_evidence(mut self, thresholds: Thresholds) -> Self {
        self.want_evidence(thresholds);
        self
    }

    /// Makes it such a pass, unless it is one already.
    pub fn want_evidence(&mut self, thresholds: Thresholds) {
        if !mem::replace(&mut self.is_for_evidence, true) {
            self.verdicts_to_pass_over = ROUNDS_FOR_EVIDENCE * thresholds.n;
        }
    }

    /// A full share may come at one chunk a round, so a search for evidence goes on for k rounds more.
    pub fn hear_of_full_share(&mut self, thresholds: Thresholds) {
        if !mem::replace(&mut self.has_heard_of_full_share, true) && !self.takes_verdicts() {
            self.verdicts_to_pass_over += thresholds.k * thresholds.n;
        }
    }

    /// Whether a verdict can end the gathering.
    fn takes_verdicts(&self) -> bool {
        self.verdicts_to_pass_over == 0
    }

    pub fn is_unclean(&self) -> bool {
        self.is_unclean
    }

    /// Keeps a chunk of the first pass, unless it is a duplicate.
    pub fn add(&mut self, thresholds: Thresholds, chunk: VerifiedChunk) -> Option<Material> {
        debug_assert!(!self.is_unclean, "the second pass needs both paths");
        self.first.insert(chunk.holder(), chunk);
        take_if_k(thresholds, &mut self.first).map(Material::Chunks)
    }

    /// The same for the second pass.
    pub fn add_fingerprinted(
        &mut self,
        thresholds: Thresholds,
        chunk: FingerprintedChunk,
    ) -> Option<Material> {
        self.second.insert(chunk.verified().holder(), chunk);
        take_if_k(thresholds, &mut self.second).map(Material::Unclean)
    }

    /// The chunks that have come from `seat` stay, since they prove themselves.
    pub fn forget_words_of(&mut self, seat: ValidatorId) {
        self.say_unclean.remove(seat);
        self.say_invalid.remove(seat);
        self.recoded.remove(&seat);
    }

    /// Counts that `from` has judged the batch unclean, and says whether the second pass begins.
    /// This validator's own word is `trusted`.
    pub fn hear_unclean(
        &mut self,
        thresholds: Thresholds,
        from: ValidatorId,
        trusted: bool,
    ) -> bool {
        self.say_unclean.insert(from);
        self.verdicts_to_pass_over = self.verdicts_to_pass_over.saturating_sub(1);
        let begins = !self.is_unclean && (trusted || self.say_unclean.len() > thresholds.f);
        if begins {
            self.is_unclean = true;
            self.first.clear();
        }
        begins
    }

    /// Counts that `from` has judged the batch invalid.
    pub fn hear_invalid(
        &mut self,
        thresholds: Thresholds,
        from: ValidatorId,
        trusted: bool,
    ) -> Option<Material> {
        self.say_invalid.insert(from);
        let is_settled = trusted || self.say_invalid.len() > thresholds.f;
        (is_settled && self.takes_verdicts()).then_some(Material::Invalid)
    }

    /// Keeps the chunk under a new root that has come `from` a seat. It takes k different chunks of the batch's
    /// `code`, and more than f of today's seats, so that an honest validator has vouched for the leaf.
    pub fn add_recoded(
        &mut self,
        thresholds: Thresholds,
        code: Thresholds,
        from: ValidatorId,
        claim: Claim,
        chunk: VerifiedChunk,
    ) -> Option<Material> {
        self.recoded.insert(from, (claim, chunk));
        let alike = || self.recoded.values().filter(|(other, _)| *other == claim);
        let chunks = BTreeMap::from_iter(alike().map(|(_, chunk)| (chunk.holder(), chunk)));
        let are_enough = chunks.len() >= code.k && alike().count() > thresholds.f;
        (are_enough && self.takes_verdicts() && self.refuted != Some(claim))
            .then(|| Material::Recoded(claim, chunks.into_values().cloned().collect()))
    }
}

fn take_if_k<T>(thresholds: Thresholds, chunks: &mut BTreeMap<ValidatorId, T>) -> Option<Vec<T>> {
    (chunks.len() >= thresholds.k).then(|| mem::take(chunks).into_values().collect())
}
