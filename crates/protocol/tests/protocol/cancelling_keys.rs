//! Two liars enrol with voting keys x and −x. Each is sound, and has a true proof of possession.
//! Their votes verify one by one, but their sum is the point at infinity, which never verifies.
//! All other validators are honest and running, and no message between them is lost or late.

use std::sync::Arc;
use std::time::Duration;

use blst::min_sig::SecretKey;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tidelog_core::{
    Ballot, Committee, Keyring, Rules, Statement, ValidatorId, Verifier, View, Vote, deal,
};
use tidelog_protocol::wire::{
    AgreementMessage, Cut, ElectedCertificate, LinkMessage, Message, Proposal, QuorumCertificate,
    RecoveryMessage, ViewChange, ViewMessage,
};
use tidelog_protocol::{
    ClockReading, Event, Input, Orderer, Ordering, Setup, Testimony, Ticket, Tuning,
};

use crate::harness::{Disk, FIRST, SECOND, noon, pong};

/// Validator 0 leads view 0 of the first instance.
const LIARS: [u16; 2] = [0, 2];
/// How long every message takes.
const TICK: Duration = Duration::from_millis(50);
const VOTE_SUITE: &[u8] = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
const POSSESSION_SUITE: &[u8] = b"BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
/// The order of the group, less one. Any x and −x would do as well as 1 and this.
const MINUS_ONE: [u64; 4] =
    [0x73eda753299d7d48, 0x3339d80809a1d805, 0x53bda402fffe5bfe, 0xffffffff00000000];

fn key(limbs: [u64; 4]) -> SecretKey {
    SecretKey::from_bytes(limbs.map(u64::to_be_bytes).as_flattened()).unwrap()
}

fn start(setup: &Setup, disk: &Disk, now: Duration) -> Orderer {
    let records = disk.contents().records.clone().into_values();
    let mut orderer = Orderer::new(setup, now, records, Box::new(disk.clone())).unwrap();
    orderer.handle(now, Input::Witness(Testimony::default()));
    let wall = noon().plus(now);
    orderer.handle(now, Input::Clock(ClockReading { wall, uptime: now, is_confirmed: false }));
    orderer
}

struct Cluster {
    committee: Arc<Committee>,
    /// `None` for a liar.
    nodes: Vec<Option<(Setup, Disk, Orderer)>>,
    under_way: Vec<(ValidatorId, ValidatorId, Message)>,
    /// The lock votes that were sent to a liar.
    lock_votes: Vec<(ValidatorId, Vote)>,
    saved: bool,
    now: Duration,
}

impl Cluster {
    fn found(n: usize, liars: &[SecretKey; 2]) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(0);
        let (dealt, secrets) = deal(n, Rules::for_size(n), &mut rng).unwrap();
        let mut membership = dealt.membership().clone();
        for (id, key) in LIARS.into_iter().zip(liars) {
            let member = &mut membership.members[usize::from(id)];
            member.voting_key = key.sk_to_pk().compress();
            member.possession = key.sign(&member.voting_key, POSSESSION_SUITE, &[]).compress();
            assert!(member.is_sound(), "this is all that the ceremony checks");
        }
        let committee = Arc::new(Committee::new(membership).unwrap());
        let node = |id: u16| {
            let signer = Keyring::new(committee.clone(), &secrets[usize::from(id)]).unwrap();
            let (verifier, signer) = (committee.clone(), Arc::new(signer));
            let setup = Setup {
                verifier,
                signer,
                keychain: None,
                tuning: Tuning::default(),
                seed: id.into(),
                is_hasty: true,
            };
            let disk = Disk::default();
            disk.write(&Orderer::genesis());
            let orderer = start(&setup, &disk, Duration::ZERO);
            (setup, disk, orderer)
        };
        let nodes = (0..n as u16).map(|id| (!LIARS.contains(&id)).then(|| node(id))).collect();
        let (under_way, lock_votes, saved, now) = Default::default();
        Self { committee, nodes, under_way, lock_votes, saved, now }
    }

    fn restart_all(&mut self) {
        for (setup, disk, orderer) in self.nodes.iter_mut().flatten() {
            setup.seed += 1000;
            *orderer = start(setup, disk, self.now);
        }
    }

    fn say(&mut self, liar: u16, to: &[u16], body: ViewMessage) {
        let message = AgreementMessage { instance: FIRST, view: View(0), body };
        let each = |to: &u16| (ValidatorId(liar), ValidatorId(*to), message.clone().into());
        self.under_way.extend(to.iter().map(each));
    }

    /// The liars answer pings and requests for stamps, and nothing else.
    fn tell_liar(&mut self, from: ValidatorId, liar: ValidatorId, message: Message) {
        let answer: Message = match message {
            Message::Agreement(AgreementMessage {
                body: ViewMessage::LockVote(_, vote), ..
            }) => {
                return self.lock_votes.push((from, vote));
            }
            Message::Recovery(RecoveryMessage::WantStamp(nonce)) => {
                RecoveryMessage::YourStamp(nonce, None).into()
            }
            Message::Link(LinkMessage::Ping(nonce, _)) => pong(nonce).into(),
            _ => return,
        };
        self.under_way.push((liar, from, answer));
    }

    fn run_for(&mut self, time: Duration) {
        let end = self.now + time;
        while self.now < end && !self.saved {
            self.now += TICK;
            for (from, to, message) in std::mem::take(&mut self.under_way) {
                match &mut self.nodes[to.index()] {
                    Some((.., it)) => it.handle(self.now, Input::Message { from, message }),
                    None => self.tell_liar(from, to, message),
                }
            }
            for (setup, disk, orderer) in self.nodes.iter_mut().flatten() {
                let step = orderer.poll(self.now);
                disk.write(&step.writes);
                step.stamp
                    .into_iter()
                    .for_each(|it| orderer.handle(self.now, Input::Covered(it, Duration::ZERO)));
                for out in step.messages() {
                    let each = out.to.iter().map(|to| (setup.signer.id(), to, out.message.clone()));
                    self.under_way.extend(each);
                }
                let is_payment = |it: &Event| matches!(it, Event::Saved(it) if it.header.count > 0);
                self.saved |= step.events.iter().any(is_payment);
            }
        }
    }
}

/// The liars send one proposal and two view changes, all truly signed.
fn story(n: usize, liars: [SecretKey; 2], patience: Duration) {
    let mut cluster = Cluster::found(n, &liars);
    let honest = Vec::from_iter((0..n as u16).filter(|id| !LIARS.contains(id)));
    cluster.run_for(3 * SECOND);

    // The leader gets a lock certificate, and keeps it to itself.
    let cut = Cut { timestamp: noon().plus(cluster.now), ..Cut::default() };
    let ballot =
        Ballot { instance: FIRST, view: View(0), proposer: ValidatorId(0), cut: cut.digest() };
    let proposal = Proposal { cut: ballot.cut, compact: Some(cut.compact()), new_view: None };
    cluster.say(0, &honest, ViewMessage::Propose(Box::new(proposal)));
    cluster.run_for(2 * TICK);
    assert_eq!(cluster.lock_votes.len(), honest.len());
    let votes = cluster.committee.aggregate(&cluster.lock_votes).unwrap();
    let lock = ElectedCertificate { certificate: QuorumCertificate { ballot, votes }, coin: None };

    // Only the liars report that lock, so their view changes are aggregated apart from all others.
    let leaving = Statement::ViewChange { instance: FIRST, view: View(0), lock: Some(View(0)) };
    let view_changes = liars.each_ref().map(|key| {
        let vote =
            Vote(key.sign(&cluster.committee.message(&leaving), VOTE_SUITE, &[]).serialize());
        ViewMessage::ViewChange(Box::new(ViewChange { coin: None, lock: Some(lock.clone()), vote }))
    });
    let transactions = vec!["pay alice 10".into()];
    let payment = Input::Submit { ticket: Ticket(1), client: 0, session: 0, transactions };
    cluster.nodes[3].as_mut().unwrap().2.handle(cluster.now, payment);

    // The leader withdraws before q − 3 validators. When those resend their view changes, the others
    // have q with the liars', and enter view 1 before they have resent their own.
    let (late, early) = honest.split_at(honest.len() + 3 - cluster.committee.thresholds().q);
    cluster.say(0, early, view_changes[0].clone());
    cluster.run_for(SECOND / 2);
    LIARS.into_iter().zip(view_changes).for_each(|(liar, it)| cluster.say(liar, late, it));

    cluster.run_for(patience);
    cluster.restart_all();
    cluster.run_for(patience);
    let summaries = Vec::from_iter(cluster.nodes.iter().flatten().map(|it| it.2.summary()));
    assert!(
        cluster.saved,
        "nothing is saved after {:?} and a restart of all: the newest block is {:?}, and {} honest \
         validators ignore honest ones",
        cluster.now,
        summaries.iter().map(|it| it.block.0).max(),
        summaries.iter().filter(|it| it.ignored.iter().any(|id| honest.contains(&id.0))).count(),
    );
}

#[test]
fn two_liars_with_unrelated_keys_cannot_halt_the_log() {
    story(16, [key([0, 0, 0, 2]), key(MINUS_ONE)], 600 * SECOND);
}

#[test]
fn two_liars_with_opposite_keys_cannot_halt_the_log() {
    for n in [7, 16] {
        story(n, [key([0, 0, 0, 1]), key(MINUS_ONE)], 600 * SECOND);
    }
}
