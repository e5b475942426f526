//! What became of some payments (rule E4).
//!
//! Only the slots of a payment's validity matter, and a verified read by topic proves all that they hold
//! of one of its topics. So that read finds the copy that counts, or proves that there is none.

use std::collections::HashMap;

use tidelog_core::{Payment, Position, Slot, ValidatorId};

use crate::validators::Validators;
use crate::{Error, Search};

/// If the payments have so little in common that it takes more topics than this, one read of the whole
/// log serves them all. Each topic costs its validator a pass over the same slots.
const MOST_TOPICS: usize = 8;

/// What became of a payment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// It counts, at this position and no other.
    Counted(Position),
    /// It has expired without a valid copy, and will never count. A new payment can safely replace it.
    Never,
    /// No valid copy was saved before the question was asked, but one may still be.
    Open,
}

/// The outcome of each of `payments` in the log up to and including `head`. `witness` has shown that
/// slot to be ordered. It is asked first, since home may be cut off and wait for that slot in vain.
pub(crate) async fn find(
    validators: &Validators,
    payments: &[Payment],
    head: Slot,
    witness: ValidatorId,
) -> Result<Vec<Outcome>, Error> {
    let mut found = HashMap::new();
    for (topic, group) in by_topic(payments) {
        let mut search = Search::new(validators.clone(), topic, group.into_iter(), head, witness);
        while let Some(firsts) = search.next().await? {
            found.extend(firsts.copies.into_iter().map(|(position, bytes)| (bytes, position)));
        }
    }
    let outcome = |payment: &Payment| match found.get(payment.bytes()) {
        Some(position) => Outcome::Counted(*position),
        None if payment.validity().expiry <= head => Outcome::Never,
        None => Outcome::Open,
    };
    Ok(payments.iter().map(outcome).collect())
}

/// A topic that all of `payments` are listed under, if there is one.
pub(crate) fn common_topic(payments: &[Payment]) -> Option<&[u8]> {
    match by_topic(payments)[..] {
        [(topic, _)] => topic,
        _ => None,
    }
}

/// The reads that cover `payments`, each with those that it is to find. The topic that most of the
/// remaining ones share comes first.
fn by_topic(payments: &[Payment]) -> Vec<(Option<&[u8]>, Vec<&Payment>)> {
    let (mut rest, mut reads) = (Vec::from_iter(payments), Vec::new());
    loop {
        let mut shares = HashMap::<_, usize>::new();
        for topic in rest.iter().flat_map(|it| it.listed_under()) {
            *shares.entry(topic).or_default() += 1;
        }
        let Some((topic, _)) = shares.into_iter().max_by_key(|&(topic, share)| (share, topic))
        else {
            return reads;
        };
        if reads.len() == MOST_TOPICS {
            return vec![(None, Vec::from_iter(payments))];
        }
        let group = rest.extract_if(.., |it| it.listed_under().any(|it| it == topic)).collect();
        reads.push((Some(topic), group));
    }
}
