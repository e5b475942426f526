//! How many bytes of answers each peer may draw on the control connection (rule M5).
//!
//! That keeps liars from filling the uplink with them. It also tells the asker how much an honest
//! peer can send it, so that its limit on that peer never holds back the votes behind an answer.

use std::time::Duration;

use tidelog_core::{Thresholds, ValidatorId};

use crate::rate_limiter::RateLimiter;

/// Any f peers together get this many bytes a second, as far as the next two allow.
const LIARS_BYTES_PER_S: u64 = 2_000_000;
/// One peer may need a leader's full cut for every block, and the certificates that liars kept from it.
const LEAST_BYTES_PER_S: u64 = 156_000;
/// Its budget of requests buys no more than this.
const MOST_BYTES_PER_S: u64 = 400_000;
/// A peer that has been quiet may draw this many bytes of answers at once, and one request's more.
pub const ANSWER_BURST_BYTES: u64 = 400_000;

/// The bytes of answers that one peer may draw in a second.
pub fn answer_bytes_per_s(thresholds: Thresholds) -> u64 {
    (LIARS_BYTES_PER_S / thresholds.f.max(1) as u64).clamp(LEAST_BYTES_PER_S, MOST_BYTES_PER_S)
}

pub(crate) struct AnswerBudget(Vec<RateLimiter>);

impl AnswerBudget {
    pub fn new(thresholds: Thresholds) -> Self {
        let per_second = answer_bytes_per_s(thresholds) as f64;
        let burst = Duration::from_secs_f64(ANSWER_BURST_BYTES as f64 / per_second);
        Self(vec![RateLimiter::new(per_second, burst); thresholds.n])
    }

    /// Whether `peer` may be answered now. If not, it asks again or asks another (rules A10 and O4).
    pub fn allows(&self, now: Duration, peer: ValidatorId) -> bool {
        self.0[peer.index()].ready_at() <= now
    }

    pub fn charge(&mut self, now: Duration, peer: ValidatorId, bytes: usize) {
        self.0[peer.index()].spend(now, bytes);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use rand::SeedableRng;
    use rand_chacha::ChaCha8Rng;
    use tidelog_core::{BlockNumber, FullBlock, Keyring, Rules, codec, deal};

    use super::*;
    use crate::context::Context;
    use crate::wire::{Cut, LedgerMessage};

    #[test]
    fn a_peer_that_keeps_asking_draws_its_share_of_answers_and_is_still_ponged() {
        let (n, liar) = (49, ValidatorId(1));
        let rng = &mut ChaCha8Rng::seed_from_u64(0);
        let (committee, secrets) = deal(n, Rules::for_size(n), rng).unwrap();
        let committee = Arc::new(committee);
        let signer = Arc::new(Keyring::new(committee.clone(), &secrets[0]).unwrap());
        let mut cx = Context::new(committee, signer, Duration::ZERO, 0);
        let tips = FullBlock::genesis(cx.env.thresholds).tips.repeat(10);
        let answer =
            LedgerMessage::Cut(BlockNumber(1), Cut { tips, leader: liar, ..Cut::default() });

        let mut bytes = 0;
        for tick in 0..6000 {
            cx.env.now = Duration::from_millis(10 * tick);
            if cx.may_answer(liar, 1) {
                cx.answer(liar, answer.clone());
                bytes += codec::encode(&answer).len() as u64;
            }
        }
        assert!((60 * LEAST_BYTES_PER_S..65 * LEAST_BYTES_PER_S).contains(&bytes), "{bytes}");
        assert!(cx.admits(liar, 1) && cx.may_answer(ValidatorId(2), 1));
    }
}
