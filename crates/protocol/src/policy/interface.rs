//! All that the orderer may tell the policy or ask of it. The policy is shown only shared references.
//! Its answers are times, sizes and names of validators, and the rules are safe whatever they are.

use bytes::Bytes;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tidelog_core::{BatchId, BlockNumber, FullBlock, Header, ValidatorId, ValidatorSet, View};

use super::ack_schedule::AckSchedule;
use super::batching::{Batching, QueueLimits};
use super::catch_up::{CatchUp, Lag, Sources};
use super::leaders::{Advice, Leadership, Situation};
use super::links::Links;
use super::offers::{Dispersal, Offers, Votes};
use super::tuning::{Tuning, duration};
use crate::env::Env;
use crate::wire::{DispersalMessage, LedgerMessage, LinkMessage, Message};

pub(crate) struct Policy {
    links: Links,
    batching: Batching,
    offers: Offers,
    leadership: Leadership,
    acks: AckSchedule,
    catch_up: CatchUp,
}

/// Something that has happened.
pub(crate) enum News<'a> {
    /// The mesh's estimates of the own uplink and the peers' downlinks, in bytes a second.
    Bandwidth {
        uplink: f64,
        downlinks: &'a [Option<f64>],
    },
    /// What was under way to this peer may be lost.
    Connected(ValidatorId),
    /// A peer has sent this. Nothing in it has been verified.
    Heard(ValidatorId, &'a Message),
    Submitted(&'a [Bytes]),
    /// An own batch has been sealed, or is taken up again, and needs offers.
    Launched {
        header: &'a Header,
        is_new: bool,
    },
    /// There is a new head, which may have fenced somebody.
    Block {
        block: &'a FullBlock,
        has_fence: bool,
    },
}

impl Policy {
    pub fn new(env: &Env, tuning: Tuning, seed: u64) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        Self {
            links: Links::new(env, ChaCha8Rng::from_rng(&mut rng)),
            batching: Batching::new(env, duration(tuning.batch_interval_ms)),
            offers: Offers::new(env, ChaCha8Rng::from_rng(&mut rng)),
            leadership: Leadership::new(env, tuning),
            acks: AckSchedule::new(env),
            catch_up: CatchUp::new(rng),
        }
    }

    pub fn tell(&mut self, env: &Env, news: News) {
        match news {
            News::Bandwidth { uplink, downlinks } => {
                self.links.on_uplink_rate(env, uplink);
                self.batching.uplink = uplink;
                self.offers.uplink.set_rate(uplink);
                self.offers.peers.on_downlinks(downlinks);
            }
            News::Connected(peer) => self.offers.on_connected(peer),
            News::Heard(from, message) => self.on_message(env, from, message),
            News::Submitted(transactions) => self.batching.on_submitted(transactions),
            News::Launched { header, is_new } => {
                if is_new {
                    self.batching.on_sealed(env, header);
                }
                self.offers.on_launched(env, &self.links, header);
            }
            News::Block { block, has_fence } => {
                if has_fence {
                    self.offers.on_fence(env);
                }
                self.batching.on_block(env, block);
                self.offers.peers.on_block(env, block);
                self.leadership.on_block(env, block);
                self.acks.on_block(env, block);
                self.catch_up.on_block(block.block.number);
            }
        }
    }

    fn on_message(&mut self, env: &Env, from: ValidatorId, message: &Message) {
        self.links.on_heard(env, from);
        match message {
            Message::Link(LinkMessage::Ping(_, report)) => {
                self.links.on_report(from, report.clone())
            }
            Message::Link(LinkMessage::Pong { nonce }) => self.links.on_pong(env, from, *nonce),
            Message::Link(LinkMessage::Complaint(it)) => {
                self.leadership.complaints.add(env, from, *it)
            }
            Message::Dispersal(DispersalMessage::Vote(id, ..)) => {
                self.offers.peers.on_vote(from, *id)
            }
            Message::Ledger(LedgerMessage::WantAck(_)) => self.acks.on_request(env, from),
            _ => {}
        }
    }

    /// The pings and complaints to send everybody now. Pings go on while the validator `is_busy`.
    pub fn broadcasts(
        &mut self,
        env: &Env,
        head: BlockNumber,
        is_busy: bool,
        is_fit_to_lead: bool,
    ) -> impl Iterator<Item = LinkMessage> + use<> {
        let ping = self.links.ping(env, is_busy, is_fit_to_lead);
        // A complaint that was lost is repeated with the pings.
        let complaint = self.leadership.complaints.take_due(env, &self.links, head, ping.is_some());
        let ping = ping.map(|(nonce, report)| LinkMessage::Ping(nonce, report));
        complaint.map(LinkMessage::Complaint).into_iter().chain(ping)
    }

    pub fn queue_limits(&self, env: &Env) -> QueueLimits {
        self.batching.queue_limits(env)
    }

    /// Whether another batch could be dispersed at once.
    pub fn has_room(&self, votes: &impl Votes) -> bool {
        self.offers.has_room(votes)
    }

    /// How many of the `queued` bytes a batch may take, if one should be sealed now.
    pub fn batch_to_seal(&self, env: &Env, queued: usize) -> Option<usize> {
        self.batching.batch_to_seal(env, &self.links, queued)
    }

    pub fn next_dispersal(&mut self, env: &Env, votes: &impl Votes) -> Option<Dispersal> {
        self.offers.next(env, &self.links, votes)
    }

    /// Who is in no hurry for a batch's certificate: those that neither propose nor need it to vouch.
    pub fn can_wait_for_certificate(&self, id: BatchId) -> ValidatorSet {
        self.offers.offered(id).iter().filter(|it| !self.leadership.may_propose(*it)).collect()
    }

    /// Judges the leaders of the open instances.
    pub fn watch_leaders(&mut self, env: &Env, situation: Situation) -> Advice {
        self.leadership.watch(env, &mut self.links, situation)
    }

    /// The leader to name in a proposal, if it is time to make one in `view`. It always is if the
    /// proposal `is_awaited`.
    pub fn propose(&mut self, env: &Env, view: View, is_awaited: bool) -> Option<ValidatorId> {
        self.leadership.propose(env, &self.links, view, is_awaited)
    }

    /// Whom to send the ack on the newest block now.
    pub fn acks_due(&mut self, env: &Env) -> ValidatorSet {
        self.acks.take_due(env)
    }

    /// Whom to ask now for the next block's cut, or if it `has_cut`, for its headers.
    pub fn sources_of_block(&mut self, env: &Env, has_cut: bool) -> Option<Vec<ValidatorId>> {
        self.catch_up.sources_of_block(env, &self.links, has_cut)
    }

    /// Whom to ask now for what this validator has missed, while a peer is ahead.
    pub fn catch_up(&mut self, env: &Env, lag: &Lag) -> Sources {
        self.catch_up.sources(env, &self.links, lag)
    }
}
