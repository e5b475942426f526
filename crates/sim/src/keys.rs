//! The keys of a simulated cluster: the real ones, or a model of them that costs nanoseconds.
//!
//! A modelled signature is a 64-bit tag of the statement and the signer, under a secret that never
//! leaves this module. A liar holds only its own [`Signer`] and the [`Verifier`], so it can forge a
//! tag or foresee a coin only by guessing. Votes add up as BLS signatures do, so a false vote
//! spoils an aggregate without saying whose it was. None of this is cryptography: it need only
//! hold against the liars of this crate.

use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tidelog_core::{
    Aggregate, AggregateSignature, BlockNumber, Charter, Coin, CoinShare, Committee, Digest,
    Keyring, Mac, Member, PartyLists, Rules, Seat, SecretKeys, Signature, Signer, Sizes, Statement,
    Thresholds, ValidatorId, ValidatorSet, Verifier, View, Vote, deal,
};

use crate::machines::{cost, spend};
use crate::{Shape, Signatures};

/// Every secret of a cluster. Only the simulator holds this.
#[derive(Clone)]
pub(crate) struct Keys {
    pub verifier: Arc<dyn Verifier>,
    signers: Arc<[Arc<dyn Signer>]>,
}

impl Keys {
    pub fn deal(signatures: Signatures, n: usize, rules: Rules, seed: u64) -> Self {
        let thresholds = Thresholds::of(n);
        match signatures {
            Signatures::Modelled => {
                let model = Model {
                    thresholds,
                    sizes: Sizes::of(n),
                    party_lists: PartyLists::of(rules.parties.clone()),
                    rules,
                    secret: scramble(seed),
                    epoch: 0,
                    keys: (0..n as u64).collect(),
                };
                Self::modelled(model)
            }
            Signatures::Real => {
                let dealt = deal(n, rules, &mut ChaCha8Rng::seed_from_u64(seed));
                let (committee, secrets) = dealt.expect("a supported size and sound rules");
                Self::real(committee, &secrets)
            }
        }
    }

    /// Those of the epoch of `charter`. `made` has all secrets so far, the founders' first.
    pub fn of_charter<'a>(
        shape: &Shape,
        charter: &'a Charter,
        made: &[(Member, SecretKeys)],
    ) -> Self {
        let terms = charter.terms();
        let place =
            |seat: &Seat| made.iter().position(|it| it.0 == seat.keys).expect("a key made here");
        let places = terms.seats.iter().map(place);
        match shape.signatures {
            Signatures::Modelled => Self::modelled(Model {
                thresholds: charter.signers().thresholds(),
                sizes: charter.signers().sizes().clone(),
                party_lists: charter.signers().party_lists().clone(),
                rules: terms.rules(&shape.rules),
                secret: scramble(shape.seed),
                epoch: terms.epoch,
                keys: places.map(|it| it as u64).collect(),
            }),
            Signatures::Real => {
                let committee = charter.committee(&shape.rules).expect("a known protocol");
                let held = |seat: &'a Seat| made.iter().filter(|it| it.0 == seat.keys);
                Self::real(committee, terms.seats.iter().flat_map(held).map(|it| &it.1))
            }
        }
    }

    fn modelled(model: Model) -> Self {
        let signer = |id| Arc::new(ModelSigner { model: model.clone(), id }) as Arc<dyn Signer>;
        Self {
            signers: model.thresholds.validators().map(signer).collect(),
            verifier: Arc::new(model),
        }
    }

    fn real<'a>(committee: Committee, secrets: impl IntoIterator<Item = &'a SecretKeys>) -> Self {
        let committee = Arc::new(committee);
        let fitting = secrets.into_iter().filter_map(|it| Keyring::new(committee.clone(), it).ok());
        let by_seat =
            BTreeMap::from_iter(fitting.map(|it| (it.id(), Arc::new(it) as Arc<dyn Signer>)));
        Self { signers: by_seat.into_values().collect(), verifier: committee }
    }

    /// That of a seat which is yet to be added only names it, and nobody takes its signatures.
    pub fn signer(&self, id: ValidatorId) -> Arc<dyn Signer> {
        let unlisted = || {
            Self::deal(
                Signatures::Modelled,
                id.index() + 1,
                self.verifier.rules().clone(),
                u64::MAX,
            )
            .signer(id)
        };
        self.signers.get(id.index()).cloned().unwrap_or_else(unlisted)
    }

    /// Whom the coin of a view will pick.
    pub fn winner(&self, instance: BlockNumber, view: View) -> ValidatorId {
        self.coin(instance, view).winner(self.verifier.thresholds())
    }

    pub fn coin(&self, instance: BlockNumber, view: View) -> Coin {
        let (thresholds, statement) =
            (self.verifier.thresholds(), Statement::Coin { instance, view });
        let share = |signer: &Arc<dyn Signer>| Some((signer.id(), signer.share(&statement)?));
        let shares = Vec::from_iter(self.signers.iter().filter_map(share).take(thresholds.q));
        self.verifier.combine(&shares).expect("q true shares")
    }
}

#[derive(Clone)]
struct Model {
    thresholds: Thresholds,
    sizes: Sizes,
    party_lists: PartyLists,
    rules: Rules,
    secret: u64,
    epoch: u64,
    /// The number of each seat's key. A founder's is its seat.
    keys: Arc<[u64]>,
}

/// Keeps a tag of one kind from passing for another.
#[derive(Clone, Copy, Hash)]
enum Kind {
    Signature,
    Vote,
    Share,
    Mac,
}

impl Model {
    /// A public name for what is signed.
    fn subject(&self, kind: Kind, statement: &Statement) -> u64 {
        Self::name(kind, statement).wrapping_add(self.epoch)
    }

    /// The same in every epoch.
    fn name(kind: Kind, what: &impl Hash) -> u64 {
        let mut hasher = DefaultHasher::new();
        (kind, what).hash(&mut hasher);
        hasher.finish()
    }

    fn tag(&self, signer: ValidatorId, subject: u64) -> u64 {
        self.tag_by(self.keys[signer.index()], subject)
    }

    fn tag_by(&self, key: u64, subject: u64) -> u64 {
        scramble(scramble(self.secret ^ subject).wrapping_add(key))
    }

    fn signature(&self, signer: ValidatorId, statement: &Statement) -> Signature {
        Signature(pack([self.tag(signer, self.subject(Kind::Signature, statement))]))
    }

    /// A share stays with its seat (rule H8).
    fn share(&self, signer: ValidatorId, subject: u64) -> CoinShare {
        CoinShare(pack([self.tag_by(signer.0.into(), subject), subject]))
    }

    fn coin(&self, subject: u64) -> Coin {
        Coin(pack([self.tag_by(u16::MAX.into(), subject)]))
    }
}

impl Verifier for Model {
    fn cluster(&self) -> Digest {
        Digest::of(b"a simulated cluster")
    }

    fn epoch(&self) -> u64 {
        self.epoch
    }

    fn thresholds(&self) -> Thresholds {
        self.thresholds
    }

    fn sizes(&self) -> &Sizes {
        &self.sizes
    }

    fn party_lists(&self) -> &PartyLists {
        &self.party_lists
    }

    fn rules(&self) -> &Rules {
        &self.rules
    }

    fn verify(&self, signer: ValidatorId, statement: &Statement, signature: &Signature) -> bool {
        spend(cost::SIGNATURE);
        self.thresholds.contains(signer) && *signature == self.signature(signer, statement)
    }

    fn aggregate(&self, votes: &[(ValidatorId, Vote)]) -> Option<Aggregate> {
        spend(cost::AGGREGATING * votes.len() as u32);
        let mut sum = 0_u64;
        for (_, vote) in votes {
            let tag = word(&vote.0, 0);
            (vote.0 == pack([tag])).then_some(())?;
            sum = sum.wrapping_add(tag);
        }
        let signers = votes.iter().map(|(id, _)| *id).collect();
        (!votes.is_empty())
            .then(|| Aggregate { signers, signature: AggregateSignature(pack([sum])) })
    }

    fn verify_aggregates(&self, claims: &[(Statement, &Aggregate)]) -> bool {
        spend(cost::PAIRING * (claims.len() as u32 + u32::from(!claims.is_empty())));
        claims.iter().all(|(statement, Aggregate { signers, signature })| {
            let subject = self.subject(Kind::Vote, statement);
            let sum = signers.iter().map(|id| self.tag(id, subject)).fold(0, u64::wrapping_add);
            !signers.is_empty() && signers.fits(self.thresholds.n) && signature.0 == pack([sum])
        })
    }

    fn verify_share(&self, signer: ValidatorId, statement: &Statement, share: &CoinShare) -> bool {
        spend(2 * cost::PAIRING);
        self.thresholds.contains(signer)
            && *share == self.share(signer, self.subject(Kind::Share, statement))
    }

    fn combine(&self, shares: &[(ValidatorId, CoinShare)]) -> Option<Coin> {
        spend(cost::COMBINING * shares.len() as u32);
        let signers: ValidatorSet = shares.iter().map(|(id, _)| *id).collect();
        (signers.len() >= self.thresholds.q).then_some(())?;
        let subject = word(&shares[0].1.0, 1);
        let all_true = shares.iter().all(|(id, share)| *share == self.share(*id, subject));
        Some(if all_true { self.coin(subject) } else { Coin([0; 48]) })
    }

    fn verify_coin(&self, statement: &Statement, coin: &Coin) -> bool {
        spend(2 * cost::PAIRING);
        *coin == self.coin(self.subject(Kind::Share, statement))
    }
}

struct ModelSigner {
    model: Model,
    id: ValidatorId,
}

impl Signer for ModelSigner {
    fn id(&self) -> ValidatorId {
        self.id
    }

    fn sign(&self, statement: &Statement) -> Signature {
        self.model.signature(self.id, statement)
    }

    fn vote(&self, statement: &Statement) -> Vote {
        spend(cost::VOTE);
        Vote(pack([self.model.tag(self.id, self.model.subject(Kind::Vote, statement))]))
    }

    fn share(&self, statement: &Statement) -> Option<CoinShare> {
        spend(cost::VOTE);
        Some(self.model.share(self.id, self.model.subject(Kind::Share, statement)))
    }

    fn mac(&self, stamp: &[u8]) -> Mac {
        Mac(pack([self.model.tag(self.id, Model::name(Kind::Mac, &stamp))]))
    }
}

/// The finaliser of SplitMix64: every bit of the input reaches every bit of the output.
fn scramble(value: u64) -> u64 {
    let value = value.wrapping_add(0x9e37_79b9_7f4a_7c15);
    let value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ (value >> 31)
}

fn pack<const WORDS: usize, const BYTES: usize>(words: [u64; WORDS]) -> [u8; BYTES] {
    let mut bytes = [0; BYTES];
    for (place, word) in bytes.as_chunks_mut().0.iter_mut().zip(words) {
        *place = word.to_le_bytes();
    }
    bytes
}

fn word(bytes: &[u8], index: usize) -> u64 {
    u64::from_le_bytes(bytes.as_chunks().0[index])
}
