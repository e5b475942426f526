//! An adversarial scheduler. It drops the messages of each view's winner, so that instances reach
//! late views with locks that few validators hold. That is where agreement's rules matter, and
//! chance alone seldom gets there.

use std::collections::BTreeMap;

use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use tidelog_core::{BlockNumber, Thresholds, ValidatorId, ValidatorSet, View};
use tidelog_protocol::wire::{LedgerMessage, Message, ViewMessage};

use crate::keys::Keys;
use crate::network::Packet;

/// When the scheduler learns a coin.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Foresight {
    /// As soon as the shares that have left honest validators make q with those of f liars, as a
    /// real adversary would. The cluster must stay live.
    Earliest,
    /// The same with f more shares, which have leaked with former keys (rule H8). The cluster must stay live.
    Leaked,
    /// From the start, which no real adversary can, and it spoils every view below this one. The
    /// cluster must stay safe.
    Until(View),
}

pub(crate) struct Scheduler {
    foresight: Foresight,
    plans: BTreeMap<(BlockNumber, View), Plan>,
}

struct Plan {
    winner: ValidatorId,
    shares: ValidatorSet,
    /// How often the winner has sent one of its two certificates.
    certificates: u32,
    stops_at: Stage,
    /// Who is shown the winner's lock certificate.
    shown: ValidatorSet,
    /// Who hears no share or view change, and so leaves the view without its coin.
    deaf: Option<ValidatorId>,
    /// Whose view change reaches nobody.
    mute: Option<ValidatorId>,
}

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    Proposal,
    LockCertificate,
    /// The winner decides, and nobody hears of it until another validator has decided too.
    CommitCertificate,
}

impl Scheduler {
    pub fn new(foresight: Foresight) -> Self {
        Self { foresight, plans: BTreeMap::new() }
    }

    /// Notes a message as it leaves.
    pub fn overhear(&mut self, keys: &Keys, rng: &mut ChaCha8Rng, from: ValidatorId, it: &Message) {
        let Message::Agreement(message) = it else { return };
        let (instance, view) = (message.instance, message.view);
        let plan = match message.body {
            ViewMessage::Propose(_) => Some(
                self.plans
                    .entry((instance, view))
                    .or_insert_with(|| Plan::draw(keys, rng, keys.winner(instance, view))),
            ),
            _ => self.plans.get_mut(&(instance, view)),
        };
        match (plan, &message.body) {
            (Some(plan), ViewMessage::CoinShare(_)) => _ = plan.shares.insert(from),
            (Some(plan), ViewMessage::LockCertificate(_) | ViewMessage::CommitCertificate(_)) => {
                plan.certificates += u32::from(from == plan.winner)
            }
            _ => {}
        }
    }

    /// Whether a packet is lost as it is about to arrive.
    pub fn catches(&self, keys: &Keys, packet: &Packet) -> bool {
        match (packet.message(), self.foresight) {
            (Some(Message::Agreement(message)), foresight) => {
                let Some(plan) = self.plans.get(&(message.instance, message.view)) else {
                    return false;
                };
                match foresight {
                    Foresight::Until(view) => {
                        message.view < view && plan.catches(packet, &message.body)
                    }
                    Foresight::Earliest | Foresight::Leaked => {
                        let Thresholds { f, k, .. } = keys.verifier.thresholds();
                        // With fewer than k shares out, others may still need the certificate, so it is only delayed.
                        let is_early = foresight == Foresight::Leaked && plan.certificates <= 2;
                        plan.shares.len() >= if is_early { k - f } else { k }
                            && packet.from == plan.winner
                            && matches!(
                                message.body,
                                ViewMessage::LockCertificate(_) | ViewMessage::CommitCertificate(_)
                            )
                    }
                }
            }
            (
                Some(Message::Ledger(LedgerMessage::Decided(decision, _))),
                Foresight::Until(view),
            ) => decision.proof.ballot().view < view,
            _ => false,
        }
    }
}

impl Plan {
    fn draw(keys: &Keys, rng: &mut ChaCha8Rng, winner: ValidatorId) -> Self {
        let thresholds = keys.verifier.thresholds();
        let stops_at = match rng.random_range(0..8) {
            0..3 => Stage::Proposal,
            3..7 => Stage::LockCertificate,
            _ => Stage::CommitCertificate,
        };
        let share = if stops_at == Stage::CommitCertificate { 0.8 } else { rng.random() };
        let shown = thresholds.validators().filter(|_| rng.random_bool(share)).collect();
        let somebody = ValidatorId(rng.random_range(0..thresholds.n as u16));
        let (deaf, mute) = match rng.random_range(0..3) {
            0 => (Some(somebody), None),
            1 => (None, Some(winner)),
            _ => (None, None),
        };
        Self {
            winner,
            shares: ValidatorSet::default(),
            certificates: 0,
            stops_at,
            shown,
            deaf,
            mute,
        }
    }

    fn catches(&self, packet: &Packet, body: &ViewMessage) -> bool {
        let from_winner = packet.from == self.winner;
        match body {
            ViewMessage::Propose(_) => from_winner && self.stops_at == Stage::Proposal,
            ViewMessage::LockCertificate(_) => from_winner && !self.shown.contains(packet.to),
            ViewMessage::CommitVote(..) => {
                packet.to == self.winner && self.stops_at != Stage::CommitCertificate
            }
            ViewMessage::CommitCertificate(_) => from_winner,
            ViewMessage::CoinShare(_) => self.deaf == Some(packet.to),
            ViewMessage::ViewChange(_) => {
                self.deaf == Some(packet.to) || self.mute == Some(packet.from)
            }
            _ => false,
        }
    }
}
