//! Attacks on the change of epochs (rules H3 to H7).

use std::sync::Arc;
use std::time::Duration;

use rand::RngExt;
use rand::seq::{IndexedRandom, IteratorRandom};
use tidelog_core::{
    Accounts, Ack, ApprovedCharter, Batch, Chunk, Commitment, Digest, Generation, Handover,
    HandoverProof, Header, HeaderPart, Signer, Statement, View,
};
use tidelog_protocol::wire::{
    AgreementMessage, Cut, DispersalMessage, HandoverMessage, Message, Offer, Proposal,
    SignedHeader, ViewChange, ViewMessage,
};
use tidelog_protocol::{Input, Outgoing};

use super::strategy::{Context, Strategy};

/// Says when a lie is due again.
#[derive(Default)]
struct Pace(Duration);

impl Pace {
    fn is_due(&mut self, cx: &mut Context) -> bool {
        let is_due = cx.reached(self.0);
        if is_due {
            self.0 = cx.now + Duration::from_millis(cx.rng.random_range(20..400));
        }
        is_due
    }
}

/// Any charter that was approved in the liar's epoch.
fn any_charter(cx: &mut Context) -> Option<Arc<ApprovedCharter>> {
    let (epoch, pool) = (cx.setup.verifier.epoch(), cx.pool.lock());
    pool.charters.iter().filter(|it| it.approvals[0].epoch == epoch).choose(&mut cx.rng).cloned()
}

fn offer(cx: &Context, header: Header, signer: &dyn Signer) -> DispersalMessage {
    let (signed, as_of) = (SignedHeader::new(header, signer), cx.fences.newest());
    DispersalMessage::Offer(Box::new(Offer { signed, chunk: Chunk::default(), as_of }))
}

#[derive(Default)]
pub(super) struct RaceCharters(Pace);

impl Strategy for RaceCharters {
    fn act(&mut self, cx: &mut Context) {
        let Some(approved) = self.0.is_due(cx).then(|| any_charter(cx)).flatten() else { return };
        cx.count_lie();
        if cx.rng.random_ratio(7, 8) {
            return cx.extra_inputs.push(Input::Propose(approved));
        }
        let mut unapproved = ApprovedCharter::clone(&approved);
        unapproved.approvals.pop();
        let opening = Header::opening_after(
            cx.origin,
            cx.me,
            Generation::start_of(cx.setup.verifier.epoch()).next(),
        );
        let empty =
            Header::after(&opening.tip(), &Batch::default(), Commitment::EMPTY, Digest::ZERO);
        let hash = if cx.rng.random() { approved.hash() } else { Digest(cx.rng.random()) };
        let header = Header { part: Some(HeaderPart::Charter(hash)), ..empty };
        let victim = cx.honest_peers().choose(&mut cx.rng).copied();
        cx.send(victim, HandoverMessage::Charter(Arc::new(unapproved)));
        cx.send(cx.peers(), offer(cx, header, &*cx.setup.signer));
    }
}

#[derive(Default)]
pub(super) struct FalseHandovers(Pace);

impl FalseHandovers {
    /// The true handover with one thing changed, or else one that only approvals or the liars vouch for.
    fn forge(cx: &mut Context, epoch: u64) -> Option<Handover> {
        if let Some(true_one) = cx.handovers.get(epoch as usize) {
            let mut forged = Handover::clone(true_one);
            let Handover { proof, accounts } = &mut forged;
            match cx.rng.random_range(0..4) {
                0 if !accounts.is_empty() => *accounts = Accounts::default(),
                1 => proof.block.number = proof.block.number.next(),
                2 => {
                    proof.charter =
                        cx.pool.lock().charters.iter().choose(&mut cx.rng)?.charter.clone()
                }
                _ => proof.signatures[1] = proof.signatures[0],
            }
            return Some(forged).filter(|it| *it != **true_one);
        }
        let (approved, last) = (any_charter(cx)?, cx.block.clone()?);
        let statement = Statement::Handover { block: last.block.hash(), charter: approved.hash() };
        let sign =
            |it: &Arc<dyn Signer>| Ack { signer: it.id(), signature: it.sign(&statement), epoch };
        let signatures = match cx.rng.random() {
            true => approved.approvals.clone(),
            false => cx.pool.lock().signers.values().map(sign).collect(),
        };
        let proof =
            HandoverProof { block: last.block, charter: approved.charter.clone(), signatures };
        Some(Handover { proof, accounts: last.accounts.clone() })
    }
}

impl Strategy for FalseHandovers {
    fn hear(&mut self, cx: &mut Context, input: Input) -> Option<Input> {
        let Input::Message { from, message: Message::Handover(HandoverMessage::WantProof(epoch)) } =
            input
        else {
            return Some(input);
        };
        cx.count_lie();
        if let Some(forged) = Self::forge(cx, epoch).filter(|_| cx.rng.random()) {
            cx.send([from], HandoverMessage::Proof(Arc::new(forged)));
        }
        None
    }

    /// Its signature goes to one peer at most, who may then be alone in the next epoch.
    fn say(&mut self, cx: &mut Context, mut outgoing: Outgoing) -> Option<Outgoing> {
        if let Message::Handover(HandoverMessage::Signature(_)) = outgoing.message {
            cx.count_lie();
            let favourite = (cx.head.0 % cx.thresholds.n as u64) as u16;
            outgoing.to = outgoing.to.iter().filter(|peer| peer.0 == favourite).collect();
        }
        Some(outgoing)
    }

    fn act(&mut self, cx: &mut Context) {
        if self.0.is_due(cx) {
            let epoch = cx.setup.verifier.epoch();
            let claimed = [epoch, epoch + 1, u64::MAX][cx.rng.random_range(0..3)];
            cx.send(cx.peers(), HandoverMessage::Entered(claimed));
        }
    }
}

#[derive(Default)]
pub(super) struct Overstay(Pace);

impl Strategy for Overstay {
    fn say(&mut self, cx: &mut Context, outgoing: Outgoing) -> Option<Outgoing> {
        if let Message::Handover(HandoverMessage::Signature(_)) = outgoing.message {
            self.0 = Pace(cx.now);
            return None;
        }
        Some(outgoing)
    }

    fn act(&mut self, cx: &mut Context) {
        let Some(last) = cx.last.filter(|_| self.0.is_due(cx)) else { return };
        cx.count_lie();
        let view = View(0);
        let cut = Cut { tips: Vec::new(), leader: cx.me, timestamp: cx.timestamp_in(view) };
        for instance in (1..=cx.setup.verifier.rules().window).map(|ahead| last.plus(ahead.into()))
        {
            let proposal =
                Proposal { cut: cut.digest(), compact: Some(cut.compact()), new_view: None };
            let vote = cx.setup.signer.vote(&Statement::ViewChange { instance, view, lock: None });
            let view_change = ViewChange { coin: None, lock: None, vote };
            let leaves = cx
                .setup
                .verifier
                .rules()
                .has_leader(view)
                .then(|| ViewMessage::ViewChange(view_change.into()));
            for body in [ViewMessage::Propose(proposal.into())].into_iter().chain(leaves) {
                cx.send(cx.peers(), AgreementMessage { instance, view, body });
            }
        }
    }
}

#[derive(Default)]
pub(super) struct FormerKeys(Pace);

impl Strategy for FormerKeys {
    fn act(&mut self, cx: &mut Context) {
        let Some(former) = cx.former.clone().filter(|_| self.0.is_due(cx)) else { return };
        cx.count_lie();
        let (epoch, present) = (cx.setup.verifier.epoch(), cx.setup.signer.clone());
        let (of_epoch, signer) = match cx.rng.random_range(0..3) {
            0 => (epoch, former),
            1 => (epoch - 1, present),
            _ => (epoch + 1, present),
        };
        let header =
            Header::opening_after(cx.origin, cx.me, Generation::start_of(of_epoch).plus(1000));
        let victim = cx.honest_peers().choose(&mut cx.rng).copied();
        cx.send(victim, offer(cx, header, &*signer));
    }
}
