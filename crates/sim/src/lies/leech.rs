//! `leech`: asks for all that it may, as fast as it may, and has no use for any of it.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use tidelog_core::{Peer, Slot, Tip, View};
use tidelog_protocol::retrieval::{Step, Transfer};
use tidelog_protocol::wire::retrieval::{
    self, ANSWER_BYTES, Form, OPEN_REQUESTS, Question, Request, RequestId,
};
use tidelog_protocol::wire::{
    AgreementMessage, LedgerMessage, Message, RecoveryMessage, ViewMessage,
};

use super::strategy::{Context, Strategy};

/// Often enough to use up each peer's budget of requests as it refills (rule M5).
const ASK_EVERY: Duration = Duration::from_millis(20);
/// Its requests for downloads have ids from here on, so that it can tell them from its retriever's.
const FIRST_ID: u64 = 1 << 48;
/// It does not wait longer for an answer than this.
const GIVE_UP_AFTER: Duration = Duration::from_secs(2);

/// Around the orderer: the requests with the largest answers.
#[derive(Default)]
pub(super) struct OrderLeech {
    next: Duration,
}

impl Strategy for OrderLeech {
    fn act(&mut self, cx: &mut Context) {
        while cx.reached(self.next) {
            self.next = cx.now + ASK_EVERY;
            let old = cx.head.minus(LedgerMessage::DECISIONS + cx.rng.random_range(0..64)).next();
            let request: Message = match cx.rng.random_range(0..8) {
                0 => LedgerMessage::WantRecentBlocks(old).into(),
                1 => {
                    let tips = cx.thresholds.validators().map(Tip::none).collect();
                    LedgerMessage::WantHeaders(old, tips).into()
                }
                2 => {
                    let body = ViewMessage::WantCut(cx.peers().collect());
                    AgreementMessage { instance: cx.head.plus(2), view: View(0), body }.into()
                }
                3 => LedgerMessage::WantProofs(old).into(),
                4 => RecoveryMessage::Resend.into(),
                _ => LedgerMessage::WantDecisions(old).into(),
            };
            cx.send(cx.honest_peers(), request);
            cx.count_lie();
        }
    }
}

/// Around retrieval: as many downloads as a peer takes, of the newest batches, which is what a
/// reader that keeps up would ask for.
#[derive(Default)]
pub(super) struct DownloadLeech {
    /// When each request was sent.
    open: BTreeMap<(Peer, RequestId), Duration>,
    sent: u64,
}

impl DownloadLeech {
    /// Whether `message` answers one of its requests.
    pub fn takes(&mut self, from: Peer, message: &retrieval::Message) -> bool {
        let retrieval::Message::Part(part) = message else { return false };
        if part.last {
            self.open.remove(&(from, part.id));
        }
        part.id.0 >= FIRST_ID
    }

    /// Adds requests to `step`, and says how many.
    pub fn ask(
        &mut self,
        now: Duration,
        rng: &mut ChaCha8Rng,
        peers: impl Iterator<Item = Peer>,
        retrieved: Slot,
        step: &mut Step,
    ) -> u64 {
        self.open.retain(|_, sent| now < *sent + GIVE_UP_AFTER);
        let before = self.sent;
        for peer in peers {
            let open = self.open.range((peer, RequestId(0))..=(peer, RequestId(u64::MAX))).count();
            for _ in open..OPEN_REQUESTS {
                let id = RequestId(FIRST_ID + self.sent);
                self.sent += 1;
                // Coding a chunk again costs the peer most work, and a whole batch most bytes.
                let form =
                    if rng.random_ratio(1, 4) { Form::ChunkOf(peer.chunk()) } else { Form::Whole };
                let slots = (retrieved.minus(16).0..retrieved.0).map(Slot).collect();
                let question = Question::Batches { form, slots, bytes: ANSWER_BYTES as u32 };
                let request = Request { id, question };
                step.sends.push((peer, retrieval::Message::Request(request).into()));
                self.open.insert((peer, id), now);
            }
            step.transfers
                .push(Transfer::Expect { from: peer, bytes: OPEN_REQUESTS * ANSWER_BYTES });
        }
        self.sent - before
    }
}
