//! Makes proofs that are false in one respect only, out of true signatures.
//!
//! Each method draws its flaw, and returns `None` if the [`Pool`] lacks what that flaw takes. Two
//! forgers with one seed draw the same flaws, so a caller can wait until a rare one is possible.

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidelog_core::{
    Aggregate, Ballot, Block, BlockNumber, Coin, Counting, Digest, FullBlock, Generation, Header,
    Height, Statement, Thresholds, Tip, ValidatorId, Verifier, View,
};
use tidelog_protocol::wire::{
    AvailabilityCertificate, Cut, ElectedCertificate, QuorumCertificate, ViewChangeCertificate,
};

use super::pool::{Pool, Role};

pub(super) struct Forger<'a> {
    pub pool: &'a Pool,
    pub rng: ChaCha8Rng,
    verifier: &'a dyn Verifier,
    thresholds: Thresholds,
}

impl<'a> Forger<'a> {
    pub fn new(pool: &'a Pool, verifier: &'a dyn Verifier, seed: u64) -> Self {
        let (rng, thresholds) = (ChaCha8Rng::seed_from_u64(seed), verifier.thresholds());
        Self { pool, rng, verifier, thresholds }
    }

    /// One of the first few `candidates`, which are the newest.
    pub fn pick<T>(&mut self, candidates: impl IntoIterator<Item = T>) -> Option<T> {
        let depth = [1, 1, 2, 8][self.rng.random_range(0..4)];
        candidates.into_iter().take(depth).last()
    }

    /// Something that is not quite a quorum's votes on `statement`: too few, too few with a quorum
    /// named as signers, or a true quorum's votes on something else.
    pub fn votes(&mut self, statement: Statement) -> Option<Aggregate> {
        let (Thresholds { f, q, .. }, pool) = (self.thresholds, self.pool);
        let few = [1, f + 1, q - 1][self.rng.random_range(0..3)];
        let others = pool
            .quorum_certificates
            .iter()
            .filter(|(role, it)| role.statement(it.ballot) != statement);
        match self.rng.random_range(0..8) {
            0..4 => self.aggregate(statement, few),
            4 => {
                let mut votes = self.aggregate(statement, few)?;
                for id in self.thresholds.validators() {
                    _ = votes.signers.len() < q && votes.signers.insert(id);
                }
                Some(votes)
            }
            5 => {
                let (Statement::Lock(ballot) | Statement::Commit(ballot)) = statement else {
                    return self.aggregate(statement, few);
                };
                self.pick(others.filter(|(_, it)| it.ballot == ballot)).map(|it| it.1.votes.clone())
            }
            6 => self.pick(others).map(|(_, it)| it.votes.clone()),
            _ => {
                let other = |it: &&AvailabilityCertificate| it.statement() != statement;
                self.pick(pool.certificates.iter().filter(other)).map(|it| it.votes.clone())
            }
        }
    }

    /// The true votes of exactly `size` validators, the liars first.
    fn aggregate(&self, statement: Statement, size: usize) -> Option<Aggregate> {
        let Pool { signers, .. } = self.pool;
        let heard = self.pool.votes(statement).filter(|(voter, _)| !signers.contains_key(voter));
        let heard: Vec<_> = heard.collect();
        (signers.len() + heard.len() >= size).then_some(())?;
        let own = signers.iter().map(|(id, signer)| (*id, signer.vote(&statement)));
        self.verifier.aggregate(&own.chain(heard).take(size).collect::<Vec<_>>())
    }

    /// Something that is not quite the lock or commit certificate of `liar`: a true one of another
    /// proposer or instance, or false votes on a ballot that it has asked votes for, or on another
    /// cut.
    pub fn quorum_certificate(
        &mut self,
        role: Role,
        liar: ValidatorId,
        instance: BlockNumber,
    ) -> Option<QuorumCertificate> {
        if self.rng.random_ratio(1, 6) {
            let foreign = self.pool.quorum_certificates.iter().filter(|(its_role, it)| {
                *its_role == role && (it.ballot.instance, it.ballot.proposer) != (instance, liar)
            });
            return self.pick(foreign).map(|(_, it)| it.clone());
        }
        let ballots = self.pool.collections.iter().filter_map(|it| match it.statement {
            Statement::Lock(it) => {
                Some(it).filter(|it| (it.instance, it.proposer) == (instance, liar))
            }
            _ => None,
        });
        let mut ballot = self.pick(ballots)?;
        if self.rng.random_ratio(1, 4) {
            ballot.cut = Cut::default().digest();
        }
        Some(QuorumCertificate { ballot, votes: self.votes(role.statement(ballot))? })
    }

    /// Something that is not quite the lock or commit certificate of a winner in `instance`.
    pub fn elected(&mut self, role: Role, instance: BlockNumber) -> Option<ElectedCertificate> {
        let (pool, thresholds, rules) = (self.pool, self.thresholds, self.verifier.rules());
        let coin_of = |ballot: &Ballot| pool.coin(ballot.instance, ballot.view);
        let picks = |coin: Coin, ballot: &Ballot| coin.winner(thresholds) == ballot.proposer;
        let has_won = |it: &Ballot| {
            rules.has_leader(it.view) || coin_of(it).is_some_and(|coin| picks(coin, it))
        };
        let find = |forger: &mut Self, same_role: bool, same_instance: bool, won: bool| {
            let found = pool.quorum_certificates.iter().filter(
                |(its_role, QuorumCertificate { ballot, .. })| {
                    (*its_role == role, ballot.instance == instance, has_won(ballot))
                        == (same_role, same_instance, won)
                },
            );
            let certificate = forger.pick(found)?.1.clone();
            Some(ElectedCertificate { coin: coin_of(&certificate.ballot), certificate })
        };
        match self.rng.random_range(0..6) {
            // A winner's lock certificate for a commit certificate, or the other way round.
            0 => find(self, false, true, true),
            // A loser's, with the true coin, with none, or with another view's that picks it.
            1 => find(self, true, true, false).filter(|it| it.coin.is_some()),
            2 => {
                let loser = find(self, true, true, false)?;
                let others = pool.coins.iter().map(|(_, coin)| *coin);
                let lucky = self.pick(others.filter(|coin| picks(*coin, loser.ballot())));
                Some(ElectedCertificate { coin: lucky.filter(|_| self.rng.random()), ..loser })
            }
            // Another instance's, as it is.
            3 => find(self, true, false, true),
            // A winner's, with one field of its ballot changed.
            4 => {
                let field = self.rng.random_range(0..3);
                let mut elected = find(self, true, field != 0, true)?;
                let ballot = &mut elected.certificate.ballot;
                match field {
                    0 => ballot.instance = instance,
                    1 => ballot.view = View(ballot.view.0 ^ 1),
                    _ => ballot.cut = Cut::default().digest(),
                }
                Some(elected)
            }
            // A liar's own, without a quorum.
            _ => {
                let liar = self.pick(pool.signers.keys().copied())?;
                let certificate = self
                    .quorum_certificate(role, liar, instance)
                    .filter(|it| it.ballot.proposer == liar && has_won(&it.ballot))?;
                Some(ElectedCertificate { coin: coin_of(&certificate.ballot), certificate })
            }
        }
    }

    /// Something that does not quite open `view` of `instance`.
    pub fn new_view(&mut self, instance: BlockNumber, view: View) -> Option<ViewChangeCertificate> {
        let (pool, wanted) = (self.pool, (instance, view));
        let view_change = |lock| Statement::ViewChange { instance, view: view.minus(1), lock };
        match self.rng.random_range(0..4) {
            0 => {
                let others = pool.new_views.iter().filter(|(opens, _)| *opens != wanted);
                self.pick(others).map(|(_, it)| it.clone())
            }
            1 => Some(ViewChangeCertificate {
                votes: vec![(None, self.votes(view_change(None))?)],
                lock: None,
            }),
            // True view changes, with their lock left out or replaced.
            2 => {
                let has_lock =
                    |it: &&(_, ViewChangeCertificate)| it.0 == wanted && it.1.lock.is_some();
                let votes = pool.new_views.iter().find(has_lock)?.1.votes.clone();
                Some(ViewChangeCertificate { votes, lock: self.elected(Role::Lock, instance) })
            }
            // A quorum of true view changes, among which the liars' report a false lock.
            _ => {
                let lock = self.elected(Role::Lock, instance)?;
                let honest: Vec<_> = pool.votes(view_change(None)).collect();
                (honest.len() + pool.signers.len() >= self.thresholds.q).then_some(())?;
                let reported = Some(lock.ballot().view);
                let votes = vec![
                    (None, self.verifier.aggregate(&honest)?),
                    (reported, self.aggregate(view_change(reported), pool.signers.len())?),
                ];
                Some(ViewChangeCertificate { votes, lock: Some(lock) })
            }
        }
    }

    /// A false certificate: a true one made out to be as of `head`, one for a batch that a liar has
    /// offered, or one for a batch that nobody holds and that would follow one of the `ordered`
    /// tips.
    pub fn certificate(
        &mut self,
        ordered: &[Tip],
        head: BlockNumber,
    ) -> Option<AvailabilityCertificate> {
        if self.rng.random_ratio(1, 4) {
            let known = self.pool.withheld.iter().chain(&self.pool.certificates);
            let old = self.pick(known.filter(|it| it.as_of < head))?;
            return Some(AvailabilityCertificate { as_of: head, ..old.clone() });
        }
        let (header, as_of) = if self.rng.random() {
            *self.pick(&self.pool.offered)?
        } else {
            let lane = ValidatorId(self.rng.random_range(0..self.thresholds.n as u16));
            let tip = ordered.get(lane.index()).filter(|tip| tip.height > Height(0));
            let parent = tip.copied().unwrap_or(Header::opening(lane, Generation(1)).tip());
            (made_up_header(parent), head)
        };
        self.certificate_of(header, as_of)
    }

    pub fn certificate_of(
        &mut self,
        header: Header,
        as_of: BlockNumber,
    ) -> Option<AvailabilityCertificate> {
        let votes = self.votes(Statement::Batch { tip: header.tip(), as_of })?;
        Some(AvailabilityCertificate { header, as_of, votes })
    }
}

fn made_up_header(parent: Tip) -> Header {
    let opening = Header::opening(parent.lane, parent.generation);
    let root = Digest::of(b"nobody holds this");
    Header {
        height: parent.height.next(),
        parent: parent.digest,
        length: 9,
        count: 1,
        root,
        ..opening
    }
}

/// A consistent block, with the number, cut and decision of `real` and other contents. It depends
/// on `real` alone, so all liars make up the same one and can ack it.
pub(super) fn made_up_block(real: &FullBlock) -> FullBlock {
    let (mut headers, mut tips) = (real.headers.clone(), real.tips.clone());
    let Block { number, mut first_slot, parent, cut, .. } = real.block;
    match real.block.hash().0[0] % 4 {
        0 if !headers.is_empty() => _ = headers.pop(),
        1 => first_slot = first_slot.next(),
        2 => tips[0] = made_up_header(tips[0]).tip(),
        _ => headers.push(made_up_header(tips[0])),
    }
    let before = Block { number: number.minus(1), first_slot, slot_count: 0, ..real.block };
    let before = FullBlock { block: before, parking: Default::default(), ..real.clone() };
    let mut made_up =
        before.child(&Counting::NO_PAYERS, cut, None, headers, tips, real.decision.clone());
    made_up.block.parent = parent;
    made_up
}
