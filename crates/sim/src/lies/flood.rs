//! `flood`: messages for the far future, endless requests and false signatures.
//!
//! A validator stops listening to a peer that forges, which would spare it the rest of the flood.
//! So a peer gets forgeries only in one period of four, and otherwise what it cannot blame.

use std::time::Duration;

use rand::RngExt;
use tidelog_core::{
    Aggregate, AggregateSignature, Ballot, BatchId, BlockNumber, Chunk, CoinShare, Digest,
    Generation, Header, Height, Mac, Signature, Statement, Tip, ValidatorId, View, Vote,
};
use tidelog_protocol::wire::{
    AgreementMessage, AvailabilityCertificate, Complaint, ComplaintReport, Cut, DispersalMessage,
    LedgerMessage, LinkMessage, Message, Offer, Proposal, QuorumCertificate, RecoveryMessage,
    RoundTrips, SignedHeader, Stamp, ViewMessage,
};

use super::strategy::{Context, Strategy};

const WAVE_EVERY: Duration = Duration::from_millis(40);
const WAVE: usize = 12;
const PERIOD_SECONDS: u64 = 6;

#[derive(Default)]
pub(super) struct Flood {
    next_wave: Duration,
}

impl Strategy for Flood {
    fn act(&mut self, cx: &mut Context) {
        while cx.reached(self.next_wave) {
            self.next_wave = cx.now + WAVE_EVERY;
            for _ in 0..WAVE {
                let message = if cx.rng.random() { far_future(cx) } else { request(cx) };
                cx.send(cx.peers(), message);
                cx.count_lie();
            }
            let period = cx.now.as_secs() / PERIOD_SECONDS;
            let victims = cx.peers().filter(|peer| (period + u64::from(peer.0)) % 4 == 3);
            let message = forgery(cx);
            cx.send(victims, message);
        }
    }
}

/// A distance, as likely to be in the tens as to be near the largest number there is.
fn far(cx: &mut Context) -> u64 {
    let largest = u64::MAX >> cx.rng.random_range(0..64);
    if cx.rng.random() { largest } else { cx.rng.random_range(0..=largest) }
}

fn anybody(cx: &mut Context) -> ValidatorId {
    ValidatorId(cx.rng.random_range(0..cx.thresholds.n as u16))
}

fn far_header(cx: &mut Context, lane: ValidatorId) -> Header {
    let height = Height(far(cx)).plus(1000);
    let parent = Digest(cx.rng.random());
    Header { height, parent, ..Header::opening(lane, Generation(1)) }
}

fn far_future(cx: &mut Context) -> Message {
    let (instance, signer) = (cx.head.plus(far(cx)), cx.setup.signer.clone());
    match cx.rng.random_range(0..8) {
        0 => {
            let cut = Cut::default();
            let (compact, new_view) = (Some(cut.compact()), None);
            let proposal = Proposal { cut: cut.digest(), compact, new_view };
            let body = ViewMessage::Propose(Box::new(proposal));
            AgreementMessage { instance: instance.plus(100), view: View(0), body }.into()
        }
        1 => {
            let (instance, view) = (cx.head.next(), View(far(cx) as u32));
            let body = ViewMessage::CoinShare(
                signer.share(&Statement::Coin { instance, view }).unwrap_or(CoinShare([0; 48])),
            );
            AgreementMessage { instance, view, body }.into()
        }
        2 => {
            let signed = SignedHeader::new(far_header(cx, cx.me), &*signer);
            let offer = Offer { signed, chunk: Chunk::default(), as_of: instance };
            DispersalMessage::Offer(Box::new(offer)).into()
        }
        3 => RecoveryMessage::Stamp(Stamp {
            incarnation: 0,
            block: cx.head,
            counter: far(cx),
            mac: Mac([0; 16]),
        })
        .into(),
        4 => LinkMessage::Ping(far(cx), RoundTrips::default()).into(),
        5 => LinkMessage::Complaint(ComplaintReport::upholding(Complaint::of_all(instance))).into(),
        6 => {
            let id = BatchId { generation: Generation(1), height: Height(far(cx)) };
            DispersalMessage::WantVote(id, BlockNumber(far(cx))).into()
        }
        _ => LedgerMessage::Newest(instance.plus(100), Signature([0; 64])).into(),
    }
}

fn request(cx: &mut Context) -> Message {
    let old = BlockNumber(cx.rng.random_range(0..=cx.head.0));
    match cx.rng.random_range(0..8) {
        0 => LedgerMessage::WantAck(old).into(),
        1 => LedgerMessage::WantDecisions(old).into(),
        2 => LedgerMessage::WantRecentBlocks(if cx.rng.random() { old } else { old.plus(far(cx)) })
            .into(),
        3 => {
            let tips = cx.thresholds.validators().map(Tip::none).collect();
            LedgerMessage::WantHeaders(old, tips).into()
        }
        4 => {
            let body = ViewMessage::WantCut(cx.peers().collect());
            AgreementMessage { instance: cx.head.next(), view: View(0), body }.into()
        }
        5 => RecoveryMessage::WantStamp(far(cx)).into(),
        6 => RecoveryMessage::WantNewest(far(cx)).into(),
        _ => RecoveryMessage::Resend.into(),
    }
}

fn forgery(cx: &mut Context) -> Message {
    let (instance, view, lane) = (cx.head.next(), View(0), anybody(cx));
    let signature = AggregateSignature(cx.rng.random());
    let votes = Aggregate { signers: cx.thresholds.validators().collect(), signature };
    let ballot = Ballot { instance, view, proposer: cx.me, cut: Digest(cx.rng.random()) };
    // A true point on the curve gets further than random bytes would.
    let vote: Vote = cx.setup.signer.vote(&Statement::Lock(ballot));
    let header = far_header(cx, lane);
    let body = match cx.rng.random_range(0..9) {
        0 => ViewMessage::LockVote(ballot.cut, vote),
        1 => ViewMessage::CommitVote(ballot.cut, vote),
        2 => ViewMessage::LockCertificate(QuorumCertificate { ballot, votes }),
        3 => ViewMessage::CommitCertificate(QuorumCertificate { ballot, votes }),
        4 => ViewMessage::CoinShare(CoinShare(cx.rng.random())),
        5 => {
            return DispersalMessage::Certified(AvailabilityCertificate {
                header,
                as_of: cx.head,
                votes,
            })
            .into();
        }
        6 => return LedgerMessage::Newest(instance, Signature(cx.rng.random())).into(),
        7 => {
            let header = Header { generation: Generation(u64::MAX), ..header };
            let signed = SignedHeader { header, signature: Signature(cx.rng.random()) };
            return DispersalMessage::Conflict(signed).into();
        }
        _ => {
            let stamp = Stamp {
                incarnation: 0,
                block: cx.head,
                counter: u64::MAX,
                mac: Mac(cx.rng.random()),
            };
            return RecoveryMessage::YourStamp(0, Some(stamp)).into();
        }
    };
    AgreementMessage { instance, view, body }.into()
}
