//! Sees all that honest validators send, and fails the run when one contradicts itself.
//!
//! A signature counts from when it leaves. One that was made and then lost in a crash, before its
//! record was durable, binds nobody.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use parking_lot::Mutex;
use tidelog_core::{
    Ballot, BatchId, BlockNumber, CoinShare, Digest, Mac, Signature, Signer, Statement, Timestamp,
    Tip, ValidatorId, View, Vote,
};
use tidelog_protocol::wire::{DispersalMessage, Message, ViewMessage};

use crate::truth::Signed;

/// A signer that records all that it signs, and what each vote was on, which the wire does not say.
pub(crate) struct Watched {
    signer: Arc<dyn Signer>,
    signed: Arc<Signed>,
    votes: Arc<Mutex<Votes>>,
}

/// The statement of each vote, and the true time at which it was first signed.
type Votes = HashMap<[u8; 8], (Statement, Timestamp)>;

impl Watched {
    pub fn new(signer: Arc<dyn Signer>, signed: Arc<Signed>) -> Arc<Self> {
        Arc::new(Self { signer, signed, votes: Arc::default() })
    }

    /// The same validator, with the keys of another epoch.
    pub fn with(&self, signer: Arc<dyn Signer>) -> Arc<Self> {
        Arc::new(Self { signer, signed: self.signed.clone(), votes: self.votes.clone() })
    }

    fn name(vote: &Vote) -> [u8; 8] {
        std::array::from_fn(|index| vote.0[index])
    }

    pub fn statement(&self, vote: &Vote) -> Statement {
        self.votes.lock()[&Self::name(vote)].0
    }

    pub fn signed_at(&self, vote: &Vote) -> Timestamp {
        self.votes.lock()[&Self::name(vote)].1
    }
}

impl Signer for Watched {
    fn id(&self) -> ValidatorId {
        self.signer.id()
    }

    fn sign(&self, statement: &Statement) -> Signature {
        self.signed.note(self.id(), statement);
        self.signer.sign(statement)
    }

    fn vote(&self, statement: &Statement) -> Vote {
        let now = self.signed.note(self.id(), statement);
        let vote = self.signer.vote(statement);
        self.votes.lock().entry(Self::name(&vote)).or_insert((*statement, now));
        vote
    }

    fn share(&self, statement: &Statement) -> Option<CoinShare> {
        self.signer.share(statement)
    }

    fn mac(&self, stamp: &[u8]) -> Mac {
        self.signer.mac(stamp)
    }
}

/// What a validator may say only one thing about.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Subject {
    Header(BatchId),
    Batch(ValidatorId, BatchId),
    /// In a view 0 that has a leader.
    FirstProposal(BlockNumber),
    Proposal(BlockNumber, View),
    Lock(BlockNumber, View, ValidatorId),
    Commit(BlockNumber, View, ValidatorId),
}

/// How far a validator has shown itself to be in an instance.
#[derive(Clone, Copy, Debug, Default)]
struct Reached {
    view: View,
    stopped: bool,
    /// The highest lock that it has reported or entered a view by.
    lock: Option<View>,
}

/// One validator's signed past.
#[derive(Default)]
pub(crate) struct Witness {
    said: HashMap<Subject, Digest>,
    reached: BTreeMap<BlockNumber, Reached>,
    /// The last instance that it spoke in before it lost its memory.
    forgotten: BlockNumber,
}

impl Witness {
    /// A validator that has lost its disk may sign another header or lane vote for one height.
    pub fn pardon_lanes(&mut self) {
        self.said.retain(|subject, _| !matches!(subject, Subject::Header(_) | Subject::Batch(..)));
    }

    /// A first leader proposes before that is durable, so a restart may make it propose again (rule K7).
    pub fn pardon_first_proposals(&mut self) {
        self.said.retain(|subject, _| !matches!(subject, Subject::FirstProposal(_)));
    }

    /// A validator that knows that it has lost its memory must keep out of every instance that it
    /// has spoken in (rule K4).
    pub fn on_recovering(&mut self) {
        self.forgotten = self.reached.keys().next_back().copied().unwrap_or_default();
    }

    /// Its newest disk is back after a loss, so it may speak again where it has spoken. All that it said still binds it.
    pub fn on_memory_back(&mut self) {
        self.forgotten = BlockNumber(0);
    }

    pub fn highest_view(&self) -> View {
        self.reached.values().map(|reached| reached.view).max().unwrap_or_default()
    }

    /// Takes the `instance` of a message when that is made, since one from before a recovery may
    /// still wait for the disk or the witness afterwards. A validator that `is_lost` has known since
    /// an earlier step that it is recovering, and has no horizon yet.
    pub fn see_made(&self, who: ValidatorId, instance: BlockNumber, is_lost: bool) {
        assert!(!is_lost, "validator {who} has no horizon, and speaks in instance {instance}");
        assert!(
            instance > self.forgotten,
            "validator {who} has forgotten what it said up to instance {}, and speaks in {instance}",
            self.forgotten
        );
    }

    /// Takes a message when it leaves.
    pub fn see(&mut self, signer: &Watched, message: &Message) {
        let who = signer.id();
        let vote = match message {
            Message::Dispersal(DispersalMessage::Vote(_, _, vote, _)) => vote,
            Message::Dispersal(DispersalMessage::Offer(offer)) => {
                let header = &offer.signed.header;
                self.is_new(who, Subject::Header(header.id()), header.digest());
                return;
            }
            Message::Agreement(message) => match &message.body {
                ViewMessage::LockVote(_, vote)
                | ViewMessage::CommitVote(_, vote)
                | ViewMessage::VoteCopy(_, _, vote) => vote,
                ViewMessage::ViewChange(view_change) => &view_change.vote,
                ViewMessage::Propose(proposal) => {
                    self.reach(who, message.instance, message.view);
                    let is_led = proposal.compact.as_ref().and_then(|it| it.timestamp.known());
                    let subject = match (message.view, is_led) {
                        (View(0), Some(_)) => Subject::FirstProposal(message.instance),
                        _ => Subject::Proposal(message.instance, message.view),
                    };
                    self.is_new(who, subject, proposal.cut);
                    return;
                }
                ViewMessage::NewView(new_view) => {
                    let reached = self.reach(who, message.instance, message.view);
                    let lock = new_view.lock.as_ref().map(|lock| lock.ballot().view);
                    reached.lock = reached.lock.max(lock);
                    return;
                }
                _ => return,
            },
            _ => return,
        };
        match signer.statement(vote) {
            Statement::Batch { tip: tip @ Tip { lane, digest, .. }, .. } => {
                self.is_new(who, Subject::Batch(lane, tip.id()), digest);
            }
            Statement::Lock(ballot) => self.see_vote(who, Subject::Lock, ballot),
            Statement::Commit(ballot) => self.see_vote(who, Subject::Commit, ballot),
            Statement::ViewChange { instance, view, lock } => {
                let reached = self.reach(who, instance, view);
                assert!(
                    lock >= reached.lock && (!reached.stopped || lock == reached.lock),
                    "validator {who} reports lock {lock:?} in instance {instance} after {reached:?}"
                );
                (reached.stopped, reached.lock) = (true, lock);
            }
            other => panic!("validator {who} voted on {other:?}"),
        }
    }

    fn see_vote(
        &mut self,
        who: ValidatorId,
        subject: fn(BlockNumber, View, ValidatorId) -> Subject,
        ballot: Ballot,
    ) {
        let Ballot { instance, view, proposer, cut } = ballot;
        if self.is_new(who, subject(instance, view, proposer), cut) {
            let stopped = self.reach(who, instance, view).stopped;
            assert!(!stopped, "validator {who} votes for {ballot:?} after its view change");
        }
    }

    fn is_new(&mut self, who: ValidatorId, subject: Subject, digest: Digest) -> bool {
        let before = self.said.insert(subject, digest);
        assert!(before.is_none_or(|it| it == digest), "validator {who} signed {subject:?} twice");
        before.is_none()
    }

    fn reach(&mut self, who: ValidatorId, instance: BlockNumber, view: View) -> &mut Reached {
        let reached = self.reached.entry(instance).or_default();
        assert!(
            view >= reached.view,
            "validator {who} is back in view {view} of instance {instance} after {reached:?}"
        );
        reached.stopped &= view == reached.view;
        reached.view = view;
        reached
    }
}
