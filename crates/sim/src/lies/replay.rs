//! `replay`: true signatures and proofs in the wrong role, view or instance, or with too few signers.
//!
//! A validator stops listening to a peer that it has caught, so a liar has few tries and spends
//! them one victim at a time. It draws a kind of message and a flaw, and waits until it has
//! overheard what that takes. Whoever asks it for recent blocks or for the newest block mostly gets
//! a false one.

use std::collections::VecDeque;
use std::time::Duration;

use rand::RngExt;
use rand::seq::{IndexedRandom, IteratorRandom};
use tidelog_core::{Block, CoinShare, FullBlock, Statement, View, Vote, codec};
use tidelog_protocol::Outgoing;
use tidelog_protocol::wire::{
    AgreementMessage, Cut, Decision, DispersalMessage, LedgerMessage, Message, Proposal,
    RecoveryMessage, ViewChange, ViewMessage,
};

use super::false_marks::falsify_marks;
use super::forger::{Forger, made_up_block};
use super::pool::{Role, keep};
use super::strategy::{Context, Strategy};

/// How long it waits for what a forgery takes, before it draws another.
const LONGEST_WAIT: Duration = Duration::from_millis(1500);
/// One liar in three only answers for this long at first, since nobody takes recent blocks from a
/// liar that it has caught.
const RESTRAINT: Duration = Duration::from_secs(30);
const PAUSES_MS: [u64; 4] = [0, 30, 300, 1500];

#[derive(Clone, Copy, Default, PartialEq)]
enum Kind {
    #[default]
    Nothing,
    Lock,
    Commit,
    ViewChange,
    NewView,
    Propose,
    Decided,
    Certified,
    /// In place of the next offer, vote, coin share, ack or shown certificate of its own orderer.
    Answer,
}

/// The kinds that have many flaws to choose from are drawn more often.
const KINDS: [Kind; 12] = {
    use Kind::*;
    [
        Lock, Commit, ViewChange, ViewChange, NewView, Propose, Decided, Decided, Decided,
        Certified, Answer, Nothing,
    ]
};

#[derive(Default)]
pub(super) struct Replay {
    kind: Kind,
    /// Fixes the flaw.
    seed: u64,
    draw_at: Duration,
    /// The real blocks that it has lately replaced, each with the one that it made up.
    made_up: VecDeque<(Block, Block)>,
}

impl Replay {
    fn done(&mut self, cx: &mut Context) {
        let pause = PAUSES_MS.choose(&mut cx.rng).copied().unwrap_or_default();
        (self.kind, self.draw_at) = (Kind::Nothing, cx.now + Duration::from_millis(pause));
        cx.count_lie();
    }

    /// A message of the drawn kind, about the view that the liars have last heard of.
    fn forge(&self, cx: &Context) -> Option<Message> {
        let pool = cx.pool.lock();
        let mut forger = Forger::new(&pool, &*cx.setup.verifier, self.seed);
        let (instance, mut view) = pool.last_view;
        let body = match self.kind {
            Kind::Nothing | Kind::Answer => return None,
            Kind::Certified => {
                return Some(
                    DispersalMessage::Certified(forger.certificate(&cx.ordered, cx.head)?).into(),
                );
            }
            Kind::Decided => {
                let proof = forger.elected(Role::Commit, instance)?;
                let decision = Box::new(Decision { proof, cut: Cut::default() });
                return Some(LedgerMessage::Decided(decision, Vec::new()).into());
            }
            _ if instance <= cx.head => return None,
            Kind::Lock => ViewMessage::LockCertificate(forger.quorum_certificate(
                Role::Lock,
                cx.me,
                instance,
            )?),
            Kind::Commit => ViewMessage::CommitCertificate(forger.quorum_certificate(
                Role::Commit,
                cx.me,
                instance,
            )?),
            Kind::ViewChange => {
                let coin = pool.coin(instance, view);
                (coin.is_some() || cx.setup.verifier.rules().has_leader(view)).then_some(())?;
                let lock = forger.elected(Role::Lock, instance)?;
                let statement =
                    Statement::ViewChange { instance, view, lock: Some(lock.ballot().view) };
                let vote = cx.setup.signer.vote(&statement);
                ViewMessage::ViewChange(Box::new(ViewChange { coin, lock: Some(lock), vote }))
            }
            Kind::NewView => {
                view = view.next();
                ViewMessage::NewView(Box::new(forger.new_view(instance, view)?))
            }
            Kind::Propose => {
                let ahead = u32::from(view == View(0) || forger.rng.random());
                view = View(view.0.saturating_add(ahead));
                let new_view = forger.new_view(instance, view)?;
                let fresh =
                    Cut { tips: Vec::new(), leader: cx.me, timestamp: cx.timestamp_in(view) };
                let cut = new_view.lock.as_ref().map_or(fresh.digest(), |it| it.ballot().cut);
                let (compact, new_view) = (Some(fresh.compact()), Some(new_view));
                ViewMessage::Propose(Box::new(Proposal { cut, compact, new_view }))
            }
        };
        Some(AgreementMessage { instance, view, body }.into())
    }

    /// Puts a signature that is true of something else, or somebody else's, in `message`.
    fn swap_signature(&self, cx: &Context, message: &mut Message) -> Option<()> {
        let (pool, signer) = (cx.pool.lock(), &cx.setup.signer);
        let mut forger = Forger::new(&pool, &*cx.setup.verifier, self.seed);
        let mut other_vote = || -> Option<Vote> {
            let collection = forger.pick(&pool.collections)?;
            let overheard = collection.votes.values().next().filter(|_| forger.rng.random());
            Some(overheard.copied().unwrap_or_else(|| signer.vote(&collection.statement)))
        };
        match message {
            Message::Dispersal(DispersalMessage::Vote(_, _, vote, _)) => *vote = other_vote()?,
            Message::Dispersal(DispersalMessage::Offer(offer)) => {
                offer.signed.signature = *forger.pick(&pool.order_acks)?
            }
            Message::Ledger(LedgerMessage::Newest(_, ack) | LedgerMessage::Ack(_, ack)) => {
                *ack = *forger.pick(&pool.order_acks)?;
            }
            &mut Message::Agreement(AgreementMessage { instance, view, ref mut body }) => {
                match body {
                    ViewMessage::LockVote(_, vote)
                    | ViewMessage::CommitVote(_, vote)
                    | ViewMessage::VoteCopy(_, _, vote) => *vote = other_vote()?,
                    ViewMessage::ViewChange(view_change) => view_change.vote = other_vote()?,
                    ViewMessage::CoinShare(share) => {
                        *share = signer
                            .share(&Statement::Coin { instance, view: view.next() })
                            .unwrap_or(CoinShare([0; 48]));
                    }
                    ViewMessage::Cut(_, certificates) => {
                        let certificate = certificates.first_mut()?;
                        certificate.votes = forger.votes(certificate.statement())?;
                    }
                    _ => return None,
                }
            }
            _ => return None,
        }
        Some(())
    }

    /// Gives a recent block other contents, or a false decision. Made-up blocks form a
    /// chain, though a true block may follow them.
    fn falsify_block(&mut self, cx: &mut Context, full: &mut FullBlock) -> Option<()> {
        if !full.accounts.is_empty() && cx.rng.random() {
            falsify_marks(full, &mut cx.rng);
            return Some(());
        }
        let real = full.block;
        let parent = self.made_up.iter().find(|(it, _)| it.hash() == real.parent).map(|it| it.1);
        match cx.rng.random_range(0..if parent.is_some() { 60 } else { 20 }) {
            0..3 => return None,
            3 => full.headers = made_up_block(full).headers,
            4..6 => {
                let seed = cx.rng.random();
                let pool = cx.pool.lock();
                let mut forger = Forger::new(&pool, &*cx.setup.verifier, seed);
                let proof = (0..8).find_map(|_| forger.elected(Role::Commit, real.number))?;
                full.decision = codec::encode(&Decision { proof, ..Decision::of(full)? });
            }
            _ => {
                *full = made_up_block(full);
                full.block.parent = parent.map_or(real.parent, |made_up| made_up.hash());
                keep(&mut self.made_up, (real, full.block));
            }
        }
        Some(())
    }
}

impl Strategy for Replay {
    fn say(&mut self, cx: &mut Context, mut outgoing: Outgoing) -> Option<Outgoing> {
        match &mut outgoing.message {
            Message::Ledger(LedgerMessage::RecentBlock(full)) => {
                self.falsify_block(cx, full).inspect(|()| cx.count_lie());
            }
            Message::Ledger(LedgerMessage::Ack(number, ack))
                if let Some((_, made_up)) =
                    self.made_up.iter().find(|it| it.0.number == *number) =>
            {
                *ack = cx.setup.signer.sign(&made_up.statement());
            }
            // Without a false decision it gives none, which makes for the lowest horizon.
            Message::Recovery(RecoveryMessage::Newest(_, newest)) => {
                let (seed, ahead, pool) =
                    (cx.rng.random(), cx.rng.random_range(0..3), cx.pool.clone());
                let pool = pool.lock();
                let mut forger = Forger::new(&pool, &*cx.setup.verifier, seed);
                newest.decision = forger.elected(Role::Commit, pool.last_view.0.plus(ahead));
                cx.count_lie();
            }
            message if self.kind == Kind::Answer && cx.rng.random_ratio(1, 8) => {
                self.swap_signature(cx, message).inspect(|()| self.done(cx));
            }
            _ => {}
        }
        Some(outgoing)
    }

    fn act(&mut self, cx: &mut Context) {
        if self.draw_at.is_zero() && cx.rng.random_ratio(1, 3) {
            self.draw_at = cx.now + RESTRAINT;
        }
        if cx.reached(self.draw_at) {
            self.kind = KINDS.choose(&mut cx.rng).copied().unwrap_or_default();
            (self.seed, self.draw_at) = (cx.rng.random(), cx.now + LONGEST_WAIT);
        }
        if let Some(message) = self.forge(cx) {
            let victim = cx.honest_peers().into_iter().choose(&mut cx.rng);
            cx.send(victim, message);
            self.done(cx);
        }
    }
}
